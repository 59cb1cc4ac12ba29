package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// ordering is what is known about the order of a stream of rows.
type ordering struct {
	keys []orderKey
	// isUnique reports that no two rows tie in all keys. Without keys there is at most one row.
	isUnique bool
	// constant has the nodes that contribute the same row to every row of the stream.
	constant relationSet
}

type orderKey struct {
	slot                   int
	descending, nullsFirst bool
	isNotNull              bool
	// determined has the nodes that contribute the same row to rows that tie up to this key.
	determined relationSet
}

var singleRow = ordering{isUnique: true}

func (o ordering) isSingleRow() bool { return o.isUnique && len(o.keys) == 0 }

// extend returns the ordering after each row is replaced by its matches in node, which have the
// ordering inner. Their order only shows if the rows before had no ties.
func (o ordering) extend(inner ordering, node relationSet) ordering {
	if !o.isUnique {
		return o
	}
	result := ordering{keys: slices.Concat(o.keys, inner.keys), isUnique: inner.isUnique, constant: o.constant}
	for i := len(o.keys); i < len(result.keys); i++ {
		result.keys[i].determined = 0
	}
	if last := len(result.keys) - 1; inner.isUnique && last >= 0 {
		result.keys[last].determined |= node
	} else if inner.isUnique {
		result.constant |= node
	}
	return result
}

func newSortedOrdering(keys []plan.SortKey) ordering {
	var result ordering
	for _, key := range keys {
		result.keys = append(result.keys, orderKey{slot: key.Slot, descending: key.Descending, nullsFirst: key.NullsFirst})
	}
	return result
}

// restrictOrdering returns the ordering of p in terms of outputs. A rewrite may order the rows by slots of its own.
func (p *queryPlan) restrictOrdering(outputs logical.SlotSet) ordering {
	result := p.ordering
	result.keys = slices.Clone(result.keys)
	for i, key := range result.keys {
		if outputs.Has(key.slot) {
			continue
		}
		column := p.graph.findEquivalent(key.slot, &joinNode{outputs: outputs})
		if column == nil {
			return ordering{keys: result.keys[:i]}
		}
		result.keys[i].slot = column.Slot
	}
	return result
}

// orderCursor walks the keys of an ordering, and tracks what rows that tie so far have in common.
type orderCursor struct {
	graph     *joinGraph
	remaining []orderKey
	isUnique  bool
	slots     []int
	relations relationSet
}

func (g *joinGraph) newOrderCursor(provided ordering) orderCursor {
	cursor := orderCursor{graph: g, remaining: provided.keys, isUnique: provided.isUnique, relations: provided.constant}
	cursor.skipDeterminedKeys()
	return cursor
}

// isDetermined reports whether rows that tie in the consumed keys have equal values in slot.
func (c *orderCursor) isDetermined(slot int) bool {
	g := c.graph
	if c.isUnique && len(c.remaining) == 0 || g.constantSlots.Has(slot) || c.relations.contains(g.getSlotDependencies(slot)) {
		return true
	}
	if class := g.classOf[slot]; class != nil {
		for _, member := range class.members {
			if class.value != nil || c.relations.contains(g.dependencies[member.Slot]) {
				return true
			}
		}
	}
	return slices.ContainsFunc(c.slots, func(other int) bool { return g.areEquivalent(slot, other) })
}

func (c *orderCursor) consumeKey() {
	c.slots, c.relations = append(c.slots, c.remaining[0].slot), c.relations|c.remaining[0].determined
	c.remaining = c.remaining[1:]
	c.skipDeterminedKeys()
}

func (c *orderCursor) skipDeterminedKeys() {
	if len(c.remaining) > 0 && c.isDetermined(c.remaining[0].slot) {
		c.consumeKey()
	}
}

func (g *joinGraph) areEquivalent(left, right int) bool {
	return left == right || g.classOf[left] != nil && g.classOf[left] == g.classOf[right]
}

// matchOrder returns the keys of required that affect the order, and how many of them, from the
// first, provided already satisfies.
func (g *joinGraph) matchOrder(provided ordering, required []plan.SortKey) (keys []plan.SortKey, presortedCount int) {
	cursor := g.newOrderCursor(provided)
	for _, key := range required {
		if cursor.isDetermined(key.Slot) {
			continue
		}
		if presortedCount == len(keys) && len(cursor.remaining) > 0 {
			next := cursor.remaining[0]
			ignoresNulls := next.isNotNull || g.classOf[key.Slot] != nil
			if g.areEquivalent(key.Slot, next.slot) && key.Descending == next.descending && (ignoresNulls || key.NullsFirst == next.nullsFirst) {
				presortedCount++
				cursor.consumeKey()
				if !next.isNotNull {
					// A sort may precede the join that drops the NULLs.
					key.NullsFirst = next.nullsFirst
				}
			}
		}
		keys = append(keys, key)
	}
	return keys, presortedCount
}

// hasLazyWindowOrder reports whether provided, which keeps each partition together, has the query's LazyWindowOrder within it.
func (g *joinGraph) hasLazyWindowOrder(provided ordering) bool {
	if g.query.LazyWindowOrder == nil {
		return false
	}
	var required []plan.SortKey
	for cursor := g.newOrderCursor(provided); len(cursor.remaining) > 0; cursor.consumeKey() {
		next := cursor.remaining[0]
		if !slices.ContainsFunc(g.query.GroupKeys, func(key plan.Column) bool { return g.areEquivalent(key.Slot, next.slot) }) {
			break
		}
		required = append(required, plan.SortKey{Column: plan.Column{Slot: next.slot}, Descending: next.descending, NullsFirst: next.nullsFirst})
	}
	keys, presortedCount := g.matchOrder(provided, append(required, g.query.LazyWindowOrder...))
	return presortedCount == len(keys)
}

// grouping is a list of keys whose first presortedCount have adjacent equal values in the input.
type grouping struct {
	keys           []plan.Column
	presortedCount int
	// hasRuns reports that the presorted keys are not all constant, so they split the input.
	hasRuns bool
	// runKeyCount is the number of keys of the input's ordering in which the rows of a run are equal.
	runKeyCount int
	// isUnordered reports that the groups are hashed in one run, and that nothing relies on their order.
	isUnordered bool
}

func (g grouping) isStreaming() bool { return g.presortedCount == len(g.keys) }

// matchGrouping moves the keys whose equal values are adjacent in provided to the front.
func (g *joinGraph) matchGrouping(provided ordering, keys []plan.Column) grouping {
	isKey := func(slot int) bool {
		return slices.ContainsFunc(keys, func(key plan.Column) bool { return g.areEquivalent(key.Slot, slot) })
	}
	// The order of a table's other columns also keeps its rows together if keys identify those rows.
	var identified, unconfirmed relationSet
	for _, node := range g.nodes {
		if node.Table != nil && node.Table.HasUniqueKey(func(position int) bool { return isKey(node.Table.FirstSlot + position) }, true) {
			identified |= node.bit
		}
	}
	cursor := g.newOrderCursor(provided)
	confirmed := cursor
	for len(cursor.remaining) > 0 {
		if slot := cursor.remaining[0].slot; !isKey(slot) {
			if !identified.contains(g.getSlotDependencies(slot)) {
				break
			}
			unconfirmed |= g.dependencies[slot]
		}
		cursor.consumeKey()
		if cursor.relations.contains(unconfirmed) {
			confirmed = cursor
		}
	}
	var presorted, others []plan.Column
	for _, key := range keys {
		if confirmed.isDetermined(key.Slot) {
			presorted = append(presorted, key)
		} else {
			others = append(others, key)
		}
	}
	hasRuns := len(confirmed.remaining) < len(g.newOrderCursor(provided).remaining)
	return grouping{keys: append(presorted, others...), presortedCount: len(presorted), hasRuns: hasRuns, runKeyCount: len(provided.keys) - len(confirmed.remaining)}
}

// listSlots returns the slots of the keys of a sort.
func listSlots(keys []plan.SortKey) logical.SlotSet {
	var slots logical.SlotSet
	for _, key := range keys {
		slots.Add(key.Slot)
	}
	return slots
}
