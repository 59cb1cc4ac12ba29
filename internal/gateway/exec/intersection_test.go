package exec

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

const intersectedRowCount, matchingRowCount = 3000, 600

// compileIntersection selects the IDs below matchingRowCount, which the primary index stands for as the second index.
func (d *doubleRead) compileIntersection(estimatedKeyCount int) (program *Program, expected []string) {
	other, columns := d.newLookup(primaryLayout, newInt(0), matchingRowCount, idColumn)
	join := &plan.HashJoin{
		Build: []plan.Step{other}, FilterKeyCount: estimatedKeyCount,
		BuildKeys: []plan.Column{{Slot: columns[0].Slot, Type: d.id.DataType}}, ProbeKeys: []plan.Column{{Slot: d.id.Slot, Type: d.id.DataType}},
	}
	condition := &plan.Filter{Predicate: d.newOperator("<", d.id, newInt(matchingRowCount))}
	expected, err := d.run(d.compile([]plan.Step{d.scan, d.fetch, condition}, d.payload), Options{})
	require.NoError(d.t, err)
	require.Len(d.t, expected, matchingRowCount)
	return d.compile([]plan.Step{d.scan, join, d.fetch, condition}, d.payload), expected
}

func TestIntersectionLearnsToSaveFetches(t *testing.T) {
	for _, estimatedKeyCount := range []int{1, matchingRowCount, 10 * matchingRowCount} {
		d := newDoubleRead(t, intersectedRowCount, getSmallPayload)
		program, expected := d.compileIntersection(estimatedKeyCount)
		for range 12 {
			rows, err := d.run(program, Options{})
			require.NoError(t, err)
			require.Equal(t, expected, rows)
			require.LessOrEqual(t, d.storage.keysRead, 2*intersectedRowCount+matchingRowCount)
		}
		require.InEpsilon(t, intersectedRowCount+2*matchingRowCount, d.storage.keysRead, 0.01, "estimate %d", estimatedKeyCount)
	}
}

func TestIntersectionNeverChangesTheResult(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	d := newDoubleRead(t, intersectedRowCount, getSmallPayload)
	for range 20 {
		d.storage.failingBatch = 0
		program, expected := d.compileIntersection(1 << random.IntN(12))
		options := Options{BudgetBytes: 32 << (10 + random.IntN(8)), MaxBatchRows: random.IntN(40)}
		rows, err := d.run(program, options)
		require.NoError(t, err, "%+v", options)
		require.Equal(t, expected, rows, "%+v", options)
		d.storage.failingBatch = 1
		_, err = d.run(program, options)
		require.ErrorIs(t, err, errInjected, "%+v", options)
	}
}
