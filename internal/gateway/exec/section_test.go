package exec

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// Rows of over 100 kB exceed the memory of a worker.
func TestSectionGivesTheRowsOfItsStages(t *testing.T) {
	t.Parallel()
	const rowCount = 3000
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		wideID := random.IntN(2 * rowCount)
		s := newStorage(random, rowCount, func(id int) (parent, rank types.Datum, payloadBytes int) {
			if id == wideID {
				payloadBytes = 100 << 10
			}
			return types.NewInt(0), types.NewInt(random.Int64N(rowCount * 5 / 4)), payloadBytes + random.IntN(100)
		})
		b := &planBuilder{t: t}
		scan, entry := b.newLookup(secondaryLayout, newInt(0), 1, idColumn, rankColumn)
		fetch, row := b.newLookup(primaryLayout, entry[0], 1, payloadColumn)
		join, joined := b.newLookup(primaryLayout, entry[1], 1+random.IntN(3), payloadColumn)
		fetch.MustExist, scan.Reverse = true, seed%2 == 0
		steps := []plan.Step{scan, fetch, &plan.Nested{Kind: plan.Left, Steps: []plan.Step{join}}}
		buildScan, buildEntry := b.newLookup(secondaryLayout, newInt(0), 1, idColumn)
		buildFetch, _ := b.newLookup(primaryLayout, buildEntry[0], 1)
		buildFetch.MustExist = true
		steps = append(steps, &plan.HashJoin{
			Build:     []plan.Step{buildScan, buildFetch},
			BuildKeys: []plan.Column{{Slot: buildEntry[0].Slot, Type: types.Int8}}, ProbeKeys: []plan.Column{{Slot: entry[0].Slot, Type: types.Int8}},
		})
		program := b.compile(steps, entry[0], row[0], joined[0])
		expected, err := runProgram(t.Context(), t, program, s, Options{}, allRows)
		require.NoError(t, err)

		options := Options{BudgetBytes: 1 << 20, MaxBatchRows: 1 + random.IntN(200), Workers: NewWorkerPool(int(seed % 3))}
		for _, maxRows := range []int{random.IntN(len(expected)), len(expected) + 1} {
			rows, err := runProgram(t.Context(), t, program, s, options, maxRows)
			require.NoError(t, err)
			require.True(t, slices.Equal(expected[:min(maxRows, len(expected))], rows), "seed %d", seed)
		}
		require.Equal(t, int(seed%3/2*2), s.workerCount, "seed %d", seed)

		s.failingBatch = 1 + random.IntN(5)
		rows, err := runProgram(t.Context(), t, program, s, options, allRows)
		require.ErrorIs(t, err, errInjected)
		require.True(t, slices.Equal(expected[:len(rows)], rows), "seed %d", seed)
	}
}

type combiningPushdown struct{ passingFilter }

func (combiningPushdown) HasAggregation() bool { return true }

// A section that stops its workers repeats their input and skips a number of rows, which such a lookup does not repeat.
func TestLookupThatCombinesEntriesGetsNoWorkers(t *testing.T) {
	d := newDoubleRead(t, 1000, getSmallPayload)
	for pushdown, expectedCount := range map[plan.Pushdown]int{passingFilter{}: 2, combiningPushdown{}: 0} {
		d.fetch.Pushdown = pushdown
		for _, join := range []plan.Step{d.fetch, &plan.Nested{Kind: plan.Left, Steps: []plan.Step{d.fetch}}} {
			_, err := d.run(d.compile([]plan.Step{&plan.Nested{Kind: plan.Single}, d.scan, join}, d.payload), Options{MaxBatchRows: 50, Workers: NewWorkerPool(2)})
			require.NoError(t, err)
			require.Equal(t, expectedCount, d.storage.workerCount)
		}
	}
}

// Computing takes no time in a bubble, so any latency makes the workers latency-bound.
func TestLatencyBoundWorkersStop(t *testing.T) {
	const rowCount = 8000
	for _, latency := range []time.Duration{0, 25 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			d := newDoubleRead(t, rowCount, getSmallPayload)
			d.fetch.MustExist = false
			program := d.compile([]plan.Step{d.scan, d.fetch}, d.payload)
			expected, err := d.run(program, Options{})
			require.NoError(t, err)
			require.Len(t, expected, rowCount)

			d.storage.hasFixedLatency, d.storage.waitDuration = true, latency
			options := Options{Context: &expr.Context{}, Pool: NewMemoryPool(1 << 30), BudgetBytes: 16 << 20, MaxBatchRows: 50, Workers: NewWorkerPool(2)}
			query, err := program.start(t.Context(), options, d.storage)
			require.NoError(t, err)
			defer query.Close()
			section := query.parallelEnds[0]
			for _, expectedRow := range expected {
				row, err := query.Next(t.Context())
				require.NoError(t, err)
				require.Equal(t, expectedRow, formatRow(row))
				if section.workers != nil && section.workers.finishedCount >= 2*minObservedMorselCount {
					// MaxBatchRows has started the workers and kept their morsels small, but exempts them.
					query.options.MaxBatchRows = 0
				}
			}
			require.Zero(t, query.options.MaxBatchRows)
			require.Equal(t, latency > 0, section.workers == nil)
			row, err := query.Next(t.Context())
			require.NoError(t, err)
			require.Nil(t, row)
		})
	}
}
