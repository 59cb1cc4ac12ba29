package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/span"
)

const noMerge = -1

// accessPath is one way to read a table.
type accessPath struct {
	table *logical.Table
	index *catalog.Index
	spans *span.Builder
	// mergeDepth is the number of key columns after which the spans are merged, or noMerge.
	mergeDepth int
	isReverse  bool
	// indexConditions read only columns of the index entry. rowConditions need the row.
	indexConditions, rowConditions []expr.Expr
	// needsFetch reports that the statement reads a column that the index lacks.
	needsFetch bool
	// readsKeysFirst makes a scan of the primary index leave the other columns to a fetch, which follows a large OFFSET.
	readsKeysFirst bool
	// isKeyLookup reports that the only conditions are join equalities that the index serves.
	isKeyLookup bool
	// entryCount estimates the entries in the spans.
	entryCount float64
}

// tableFacts is what the conditions on a table say about its rows, whichever index is read.
type tableFacts struct {
	node *joinNode
	// table is that of node, or that of view if the facts are adapted to a partial or expression index.
	table      *logical.Table
	view       *indexView
	orderSlots logical.Renaming
	predicates []span.Predicate
	// fixed has the positions of the columns with a single value.
	fixed       logical.SlotSet
	isSingleRow bool
	rowCount    float64
	// singleRowNodes may come before the table, and give one row each.
	singleRowNodes relationSet
}

// listAccessChoices returns the ways to read a table.
func (g *joinGraph) listAccessChoices(facts *tableFacts) []*joinChoice {
	node := facts.node
	var constrained, unconstrained, skipping []*joinChoice
	for _, index := range node.Table.Indexes {
		if index.State != catalog.IndexPublic {
			continue
		}
		if index.IsInverted {
			constrained = append(constrained, g.listInvertedChoices(facts, index)...)
			continue
		}
		if index.IsPlain() {
			skipping = append(skipping, g.listSkipChoices(facts, index)...)
		}
		facts, index := g.adaptToIndex(facts, index)
		if facts == nil {
			continue
		}
		for _, scan := range span.Derive(facts.table, index.Layout, facts.predicates, g.isStopped) {
			if choices := g.listScanChoices(facts, index, scan); g.isNarrowed(facts, scan) {
				constrained = append(constrained, choices...)
			} else {
				unconstrained = append(unconstrained, choices...)
			}
		}
	}
	if len(constrained) == 0 || g.usage.keepsFullScans {
		return slices.Concat(constrained, unconstrained, skipping)
	}
	// A needless scan costs the size of the table, so a condition that an index serves is only given up
	// for an order, or if it gives none and is known to keep much of a large table.
	hasUsefulOrder := func(choice *joinChoice) bool {
		return g.scoreOrdering(singleRow.extend(choice.ordering, node.bit)).isUseful() ||
			g.isPage() && g.scoreOrdering(ordering{isUnique: true, constant: facts.singleRowNodes}.extend(choice.ordering, node.bit)).isUseful()
	}
	isUnselective := isKnownLarge(node.Table) && !slices.ContainsFunc(constrained, func(choice *joinChoice) bool {
		return choice.path.entryCount < minScannedFraction*estimateRowCount(node.Table) || hasUsefulOrder(choice) && !choice.path.mayFetchMuch() && !g.query.IsGrouped
	})
	for _, choice := range unconstrained {
		if !facts.isSingleRow && (isUnselective || hasUsefulOrder(choice)) {
			constrained = append(constrained, choice)
		}
	}
	return append(constrained, skipping...)
}

func (g *joinGraph) collectTableFacts(node *joinNode, conditions, implied []expr.Expr) *tableFacts {
	facts := &tableFacts{node: node, table: node.Table, predicates: g.analyzeConditions(node, conditions)}
	var fixedNotNull logical.SlotSet
	for i := range facts.predicates {
		if position, mayBeNull, ok := facts.predicates[i].GetFixedColumn(); ok {
			facts.fixed.Add(position)
			if !mayBeNull {
				fixedNotNull.Add(position)
			}
		}
	}
	facts.isSingleRow = node.Table.HasUniqueKey(fixedNotNull.Has, false)
	facts.predicates = append(facts.predicates, g.analyzeImplied(node, implied...)...)
	facts.rowCount = max(estimateRowCount(node.Table)*g.estimateSelectivity(g.omitBoundsOfJoinKeys(node, conditions), node.outputs), g.getMinMatchCount())
	outerSlots := logical.GetInputSlots(conditions...)
	outerSlots.RemoveAll(node.outputs)
	if facts.isSingleRow {
		facts.rowCount = min(facts.rowCount, 1)
	} else if outerSlots.IsEmpty() || !hasStatistics(node.Table) {
		// Selectivities multiply as if columns were independent, which they rarely are.
		facts.rowCount = max(facts.rowCount, 1)
	}
	return facts
}

// minMatchCount is the lowest guess of the rows that match one input row, and minMeasuredMatchCount
// the lowest estimate from statistics.
const minMatchCount, minMeasuredMatchCount = 0.05, 1e-5

func (o *optimizer) getMinMatchCount() float64 {
	if slices.ContainsFunc(o.tables, func(table *logical.Table) bool { return !hasStatistics(table) }) {
		return minMatchCount
	}
	return minMeasuredMatchCount
}

// listScanChoices returns the directions and merges of scan that can matter to the query.
func (g *joinGraph) listScanChoices(facts *tableFacts, index *catalog.Index, scan *span.Scan) []*joinChoice {
	table := facts.table
	base := accessPath{table: table, index: index, spans: scan.Builder, needsFetch: !isCovered(table, index, g.readSlots)}
	for _, condition := range scan.Residual {
		if isCovered(table, index, logical.GetInputSlots(condition)) {
			base.indexConditions = append(base.indexConditions, condition)
		} else {
			base.rowConditions = append(base.rowConditions, condition)
		}
	}
	base.isKeyLookup = len(scan.Residual) == 0 && scan.IsConstrained() && !slices.ContainsFunc(facts.predicates, func(p span.Predicate) bool {
		_, _, isEquality := p.GetFixedColumn()
		return !p.IsImplied && (!isEquality || g.getExpressionDependencies(p.Condition) == facts.node.bit)
	})
	baseEstimate := g.estimateScan(facts, &base, scan)

	var choices []*joinChoice
	mergeDepths := append([]int{noMerge}, scan.Builder.ListMergeDepths()...)
	if index.IsInverted {
		mergeDepths = []int{len(index.Layout.KeyColumns)}
	}
	for _, mergeDepth := range mergeDepths {
		for _, isReverse := range []bool{false, true} {
			path := base
			path.mergeDepth, path.isReverse = mergeDepth, isReverse
			choice := &joinChoice{node: facts.node, path: &path, estimate: baseEstimate, ordering: facts.deriveOrdering(&path)}
			if (isReverse || mergeDepth != mergeDepths[0]) && !g.mayServeOrder(choice.ordering, isReverse) {
				continue
			}
			path.readsKeysFirst = index == table.GetPrimaryIndex() && len(scan.Residual) == 0 && g.skipsManyRows(choice.ordering)
			if mergeDepth != noMerge {
				// A merge reads from every span before it passes on the first entry.
				mergeCost := float64(scan.SpanCount) * spanCost
				choice.startup, choice.total = choice.startup+mergeCost, choice.total+mergeCost
			}
			choices = append(choices, choice)
		}
	}
	return choices
}

// mayServeOrder reports whether the first key of inner is one that the query sorts or groups by.
func (g *joinGraph) mayServeOrder(inner ordering, isReverse bool) bool {
	if len(inner.keys) == 0 {
		return false
	}
	slots := listSlots(g.query.Order)
	if !isReverse {
		slots.AddColumns(g.query.GroupKeys)
		slots.AddColumns(g.query.DistinctKeys)
	}
	for slot := range slots.All() {
		if g.areEquivalent(slot, inner.keys[0].slot) {
			return true
		}
	}
	return false
}

// isCovered reports whether the entries of index hold all columns of table among slots.
func isCovered(table *logical.Table, index *catalog.Index, slots logical.SlotSet) bool {
	for position := range table.Columns {
		if slots.Has(table.FirstSlot+position) && !index.Layout.HasColumn(position) {
			return false
		}
	}
	return true
}

// isAvailableInIndex reports whether reading slots needs no fetch of the row of node.
func (g *joinGraph) isAvailableInIndex(node *joinNode, index *catalog.Index, slots logical.SlotSet) bool {
	for slot := range slots.All() {
		if g.dependencies[slot]&node.bit != 0 && !node.outputs.Has(slot) {
			return index == node.Table.GetPrimaryIndex()
		}
	}
	return isCovered(node.Table, index, slots)
}

func (g *joinGraph) estimateScan(facts *tableFacts, path *accessPath, scan *span.Scan) estimate {
	own, tableRowCount := facts.node.outputs, estimateRowCount(path.table)
	entryCount := 0.0
	for _, conditions := range scan.Terms {
		entryCount += tableRowCount * g.estimateSelectivity(conditions, own) * g.estimateIndexedFraction(facts, conditions)
	}
	entryCount = min(entryCount, tableRowCount)
	result := estimate{cost: cost{once: stageCost, startup: spanCost + getDeviceCost(path.table, path.index)}, rowCount: min(facts.rowCount, max(entryCount, 1))}
	if scan.IsPoints {
		entryCount, result.startup = min(entryCount, float64(scan.SpanCount)), getPointCost(path.table, path.index)
	}
	path.entryCount = entryCount
	result.total = result.startup*float64(scan.SpanCount) + entryCount*getEntryCost(path.table, path.index)
	if !g.isNarrowed(facts, scan) {
		if !isKnownLarge(path.table) {
			result.total *= fullScanRiskFactor
		}
		result.isFullScan = true
		result.growthRisk = estimateMaxRowCount(path.table) / tableRowCount
		result.isGuessed = len(scan.Residual) > 0 && !hasStatistics(path.table)
	}

	passedCount := min(max(entryCount*g.estimateSelectivity(path.indexConditions, own), facts.rowCount), entryCount)
	if len(path.rowConditions) > 0 {
		result.once += stageCost
		result.total += passedCount * getFetchCost(path.table)
	}
	result.total += result.rowCount * transferCost
	return result
}

func isKnownLarge(table *logical.Table) bool {
	return hasStatistics(table) && estimateRowCount(table) > maxSmallRowCount
}

func estimateEntryBytes(layout *encoding.IndexLayout) float64 {
	byteCount := 0.0
	for _, column := range slices.Concat(layout.KeyColumns, layout.SuffixColumns) {
		byteCount += estimateColumnBytes(column.Type)
	}
	for _, column := range layout.StoredColumns {
		byteCount += estimateColumnBytes(column.Type)
	}
	return byteCount
}

// mayFetchMuch reports whether a condition can make the path fetch a large part of a large table.
func (p *accessPath) mayFetchMuch() bool {
	return len(p.rowConditions) > 0 && isKnownLarge(p.table) && p.entryCount >= minScannedFraction*estimateRowCount(p.table)
}

// hasDelayedFetch reports whether the path leaves the fetch of its rows to a later step.
func (p *accessPath) hasDelayedFetch() bool { return p.needsFetch && len(p.rowConditions) == 0 }

// deriveOrdering returns the order of the rows that path gives for one input row.
func (f *tableFacts) deriveOrdering(path *accessPath) ordering {
	if f.isSingleRow {
		return singleRow
	}
	if path.mergeDepth == noMerge && path.spans.CrossesBuckets() {
		return ordering{}
	}
	layout, table := path.index.Layout, path.table
	columns := slices.Concat(layout.KeyColumns, layout.SuffixColumns)
	if path.mergeDepth > 0 {
		columns = span.ListKeyColumns(layout)[path.mergeDepth:]
	}
	var result ordering
	known := slices.Clone(f.fixed)
	for _, column := range columns {
		if known.Has(column.Column) {
			continue
		}
		known.Add(column.Column)
		result.keys = append(result.keys, orderKey{
			slot:       f.orderSlots.GetSlot(table.FirstSlot + column.Column),
			descending: column.IsDescending != path.isReverse,
			nullsFirst: column.NullsFirst != path.isReverse,
			isNotNull:  f.isNotNull(column.Column),
		})
		result.isUnique = table.HasUniqueKey(known.Has, true)
		if result.isUnique {
			break
		}
	}
	return result
}

func (f *tableFacts) isNotNull(position int) bool {
	return f.table.Columns[position].NotNull ||
		slices.ContainsFunc(f.predicates, func(p span.Predicate) bool { return !p.IsImplied && p.RejectsNull(position) })
}

// maxFewMatchCount is the number of entries per input row up to which reading all costs about as much as reading one.
const maxFewMatchCount = 8

// hasFewMatches reports whether statistics expect few entries for each input row of a join.
func (p *accessPath) hasFewMatches() bool {
	return isKnownLarge(p.table) && len(p.spans.GetInputSlots()) > 0 && p.entryCount <= maxFewMatchCount
}
