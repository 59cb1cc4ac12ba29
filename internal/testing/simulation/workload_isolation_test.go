package simulation

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
)

const listCount = 6

// isolation appends transaction IDs to lists, so that each value shows the whole order of its row's writes.
type isolation struct {
	ledger
	// longestLists has the longest committed value that was read of each list.
	longestLists [listCount][]int
}

func init() {
	workloads["isolation"] = func(*rand.Rand) workload {
		w := &isolation{}
		return workload{
			setup: []string{
				"CREATE TABLE lists (id bigint PRIMARY KEY, items bigint[] NOT NULL)",
				fmt.Sprintf("INSERT INTO lists SELECT i, '{}' FROM generate_series(0, %d) i", listCount-1),
			},
			tables:  []string{"lists"},
			actions: []func(*client){w.readAndAppend, w.readAndAppend, w.readAndAppend, w.auditLists},
		}
	}
}

func (w *isolation) getLongestLists() (lists [listCount][]int) {
	w.update(func() { lists = w.longestLists })
	return lists
}

// checkList requires that all committed values of a list are prefixes of one.
func (w *isolation) checkList(c *client, id int, items []int) {
	var longest []int
	w.update(func() {
		if longest = w.longestLists[id]; len(items) > len(longest) {
			w.longestLists[id] = items
		}
	})
	length := min(len(items), len(longest))
	c.check(slices.Equal(items[:length], longest[:length]), snapshot+" or "+durability, "list %d was both %v and %v", id, items, longest)
}

func (w *isolation) readAndAppend(c *client) {
	entry, changes, firstValues := w.addEntry(c, nil), totals{}, map[int][]int{}
	isRepeatable := c.begin(readCommitted, repeatableRead) == repeatableRead
	known, ids := w.getLongestLists(), c.random.Perm(listCount)[:2]
	for range 2 + c.random.IntN(5) {
		id := draw(c.random, ids...)
		if changes[id] == 0 && c.random.IntN(3) == 0 {
			c.changeRow("UPDATE lists SET items = array_append(items, $2::bigint) WHERE id = $1", id, entry.id)
			changes[id] = 1
			continue
		}
		if !isRepeatable {
			known = w.getLongestLists()
		}
		items := slices.Concat(c.query("SELECT unnest(items) FROM lists WHERE "+draw(c.random, "id = $1", "id + 0 = $1"), id)...)
		if changes[id] != 0 {
			c.check(slices.Index(items, entry.id) == len(items)-1 && len(items) > 0, snapshot, "list %d does not end with the own write %d: %v", id, entry.id, items)
			items = items[:len(items)-1]
		}
		c.check(len(items) >= len(known[id]), snapshot+" or "+durability, "list %d is %v after it was %v", id, items, known[id])
		w.checkList(c, id, items)
		if first, wasRead := firstValues[id]; wasRead && isRepeatable {
			c.check(slices.Equal(items, first), snapshot, "list %d has changed from %v to %v in one snapshot", id, first, items)
		}
		firstValues[id] = items
		c.pause()
	}
	if len(changes) > 0 {
		w.update(func() { entry.changes = changes })
		w.commit(c, entry, "COMMIT")
	}
}

func (w *isolation) auditLists(c *client) {
	lists, lengths, transactions := map[int][]int{}, totals{}, map[int]row{}
	for _, values := range c.query("SELECT unnest(items), id FROM lists") {
		lists[values[1]], transactions[values[0]] = append(lists[values[1]], values[0]), values
		lengths.add(values[1], 1)
	}
	expected := w.checkSnapshot(c, slices.Collect(maps.Values(transactions)), c.requestTime)
	c.check(maps.Equal(lengths, expected), snapshot, "the lists have the lengths %v, expected %v", lengths, expected)
	for id, items := range lists {
		w.checkList(c, id, items)
	}
}
