package exec

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

func TestSlowRoundTripsMakeASecondPageRare(t *testing.T) {
	const demand, passRate, executionCount = 25, 0.2, 20_000
	for roundTrip, expectedRate := range map[time.Duration]float64{300 * time.Microsecond: 0.1, 10 * time.Millisecond: minShortfallRate} {
		random, shortCount := rand.New(rand.NewPCG(1, 0)), 0
		var estimates lookupEstimates
		estimates.demandFactor.Store(demandUnit)
		for range executionCount {
			pageRowCount, passedCount := estimates.scaleDemand(demand), 0
			for range pageRowCount {
				if random.Float64() < passRate {
					passedCount++
				}
			}
			if estimates.learnDemand(passedCount < demand, pageRowCount, roundTrip); passedCount < demand {
				shortCount++
			}
		}
		require.InEpsilon(t, expectedRate, float64(shortCount)/executionCount, 0.3, "round trip of %s", roundTrip)
	}
}

func TestRangeBoundariesDoNotEnlargeTheFirstPage(t *testing.T) {
	d := newDoubleRead(t, 1000, getSmallPayload)
	d.storage.rangeEntryCount = 5
	program := d.compile([]plan.Step{d.scan, &plan.Limit{Count: newInt(50)}}, d.id)
	for range 5 {
		_, err := d.run(program, Options{})
		require.NoError(t, err)
	}
	require.Equal(t, 50, program.stages[0].estimates.scaleDemand(50))
}
