package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/testing/chaos/history"
)

// topologyChange is an operator's command. It may fail or be interrupted during faults.
type topologyChange struct {
	name   string
	weight int
	run    func(t *testbed, ctx context.Context, random *rand.Rand, table string) error
}

var topologyChanges = []topologyChange{
	{"split", 3, func(t *testbed, ctx context.Context, random *rand.Rand, table string) error {
		return t.admin.Split(ctx, table, 2+random.IntN(24), nil)
	}},
	{"merge", 2, func(t *testbed, ctx context.Context, random *rand.Rand, table string) error {
		return t.admin.Merge(ctx, table, 1+random.IntN(8), nil)
	}},
	{"scatter", 2, func(t *testbed, ctx context.Context, _ *rand.Rand, table string) error {
		return t.admin.Scatter(ctx, table, nil)
	}},
	{"move", 3, (*testbed).moveRangeAndBack},
	{"decommission", 1, (*testbed).decommissionTemporarily},
}

// changeTopology issues one change after another until ctx ends.
func (t *testbed) changeTopology(ctx context.Context) {
	var changes []topologyChange
	for _, change := range topologyChanges {
		if t.options.hasFault(change.name) {
			changes = append(changes, slices.Repeat([]topologyChange{change}, change.weight)...)
		}
	}
	random, tables := newRandom(t.options.Seed, "topology"), listTableNames()
	for len(changes) > 0 && sleepRandomly(ctx, random, 2*time.Second) {
		// Most queries read chaos_items, so it gets half of the changes.
		change, table := changes[random.IntN(len(changes))], drawElement(random, "chaos_items", drawElement(random, tables...))
		event := &history.Event{Client: "admin", Action: change.name, Detail: table, Start: t.history.GetTime(), Outcome: history.Succeeded}
		changeContext, cancel := context.WithTimeout(ctx, 8*time.Second)
		// How much randomness a change uses depends on timing, so each has its own generator.
		if err := change.run(t, changeContext, newRandom(random.Uint64(), change.name), table); err != nil {
			event.Outcome, event.Error = history.Unknown, err.Error()
		}
		cancel()
		t.history.Add(event)
	}
}

// moveRangeAndBack moves a range from group A to B to A, so that a request with A's first route
// meets an owner that has missed writes in between.
func (t *testbed) moveRangeAndBack(ctx context.Context, random *rand.Rand, table string) error {
	layout, err := t.admin.GetLayout(ctx, table)
	if err != nil {
		return err
	}
	ranges := slices.Concat(layout.Indexes...)
	if len(ranges) == 0 {
		return fmt.Errorf("table %s has no ranges", table)
	}
	original := ranges[random.IntN(len(ranges))]
	moved := original
	moved.GroupID = layout.GroupIDs[random.IntN(len(layout.GroupIDs))]
	if err := t.admin.MoveRanges(ctx, []rangemap.Range{moved}, nil); err != nil {
		return err
	}
	sleepRandomly(ctx, random, 500*time.Millisecond)
	return t.admin.MoveRanges(ctx, []rangemap.Range{original}, nil)
}

// decommissionTemporarily makes replicas move between stores, in one direction and then in the other.
func (t *testbed) decommissionTemporarily(ctx context.Context, random *rand.Rand, _ string) error {
	store := t.cluster.Stores[random.IntN(len(t.cluster.Stores))]
	t.mutex.Lock()
	t.decommissionedStores = append(t.decommissionedStores, store)
	t.mutex.Unlock()
	storeIDs, err := t.admin.FindStores(ctx, []string{store.Address})
	if err != nil {
		return err
	}
	if err := t.admin.StartDecommission(ctx, storeIDs); err != nil {
		return err
	}
	sleepRandomly(ctx, random, 2*time.Second)
	return t.admin.CancelDecommission(ctx, storeIDs)
}
