package exec

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// simulateFilteredPage returns the outcome of a first page for 25 rows, of which a filter passes a fifth.
func simulateFilteredPage(estimates *lookupEstimates, random *rand.Rand) *pageSizer {
	const demand, passRate = 25, 0.2
	factor := estimates.demandFactor.Load()
	pageRowCount, passedCount := scaleDemand(demand, factor), 0
	for range pageRowCount {
		if random.Float64() < passRate {
			passedCount++
		}
	}
	return &pageSizer{demandFactor: factor, firstRowLimit: pageRowCount, wasShort: passedCount < demand}
}

func TestSlowRoundTripsMakeASecondPageRare(t *testing.T) {
	const executionCount = 20_000
	for roundTrip, expectedRate := range map[time.Duration]float64{300 * time.Microsecond: 0.1, 10 * time.Millisecond: minShortfallRate} {
		random, shortCount := rand.New(rand.NewPCG(1, 0)), 0
		var estimates lookupEstimates
		estimates.demandFactor.Store(demandUnit)
		for range executionCount {
			outcome := simulateFilteredPage(&estimates, random)
			estimates.learnDemand(outcome, roundTrip)
			if outcome.wasShort {
				shortCount++
			}
		}
		require.InEpsilon(t, expectedRate, float64(shortCount)/executionCount, 0.3, "round trip of %s", roundTrip)
	}
}

func TestConcurrentShortfallsDoNotCompound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var estimates lookupEstimates
	estimates.demandFactor.Store(demandUnit)
	outcomes := make([]*pageSizer, 32)
	for range 50 {
		for index := range outcomes {
			outcomes[index] = simulateFilteredPage(&estimates, random)
		}
		for _, outcome := range outcomes {
			estimates.learnDemand(outcome, 100*time.Millisecond)
		}
		require.Less(t, outcomes[0].firstRowLimit, 260)
	}
	require.Greater(t, outcomes[0].firstRowLimit, 125)
}

func TestRangeBoundariesDoNotEnlargeTheFirstPage(t *testing.T) {
	d := newDoubleRead(t, 1000, getSmallPayload)
	d.storage.rangeEntryCount = 5
	program := d.compile([]plan.Step{d.scan, &plan.Limit{Count: newInt(50)}}, d.id)
	for range 5 {
		_, err := d.run(program, Options{})
		require.NoError(t, err)
	}
	require.Equal(t, 50, scaleDemand(50, program.stages[0].estimates.demandFactor.Load()))
}
