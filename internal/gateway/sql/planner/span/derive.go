// Package span turns conditions into the key spans of an index.
//
// An Analyzer classifies conditions once per table. Derive matches them with the columns of one
// index and returns a Builder, which computes the spans from each input row at execution time.
// The spans are the union of terms. A term is a list of values for each of the leading key columns,
// and bounds on the column after them. A condition that the spans express exactly is not evaluated
// again; every other one is returned as residual. Hash buckets are assigned to the finished spans.
package span

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

const (
	// maxCombinationCount bounds the spans from lists on several columns, whose number multiplies.
	maxCombinationCount = 8192
	// maxKeysetTermCount is the most branches of an OR whose spans are always preferred to a filter.
	maxKeysetTermCount = 4
	// maxDisjunctionCount bounds the OR conditions that Derive tries.
	maxDisjunctionCount = 8
)

// Scan describes how the conditions on a table use one index.
type Scan struct {
	Builder *Builder
	// Terms has, for each term, the conditions that narrow it. An unconstrained scan has one empty term.
	Terms [][]expr.Expr
	// Residual lists the conditions that rows in the spans can still fail.
	Residual []expr.Expr
	// SpanCount estimates the number of spans for one input row.
	SpanCount int
	// IsPoints reports that every span is a single key.
	IsPoints bool
}

// IsConstrained reports whether the scan reads less than the whole index.
func (s *Scan) IsConstrained() bool { return len(s.Terms[0]) > 0 }

// ListKeyColumns returns the columns that every key of an index has, in order.
func ListKeyColumns(layout *encoding.IndexLayout) []encoding.KeyColumn {
	if layout.IsUnique {
		return layout.KeyColumns
	}
	return slices.Concat(layout.KeyColumns, layout.SuffixColumns)
}

// Derive returns the ways to scan an index: with the plain conjuncts, and with each OR condition
// all of whose branches narrow that scan further. A short OR replaces the plain scan.
// Once isStopped returns true, it tries no further OR.
func Derive(table *logical.Table, layout *encoding.IndexLayout, predicates []Predicate, isStopped func() bool) []*Scan {
	deriver := deriver{table: table, layout: layout, columns: ListKeyColumns(layout), isStopped: isStopped}
	conjuncts := appendPointers(nil, predicates)
	scans := []*Scan{deriver.buildScan(conjuncts, nil, []termMatch{deriver.matchTerm(conjuncts)})}
	// No term uses another OR, of which there can be thousands.
	plain := slices.DeleteFunc(slices.Clone(conjuncts), func(predicate *Predicate) bool { return predicate.kind == disjunction })
	for _, predicate := range conjuncts {
		if predicate.kind != disjunction || len(scans) > maxDisjunctionCount {
			continue
		}
		if matches := deriver.matchBranches(plain, predicate); matches != nil {
			scans = append(scans, deriver.buildScan(conjuncts, predicate, matches))
		}
	}
	if slices.ContainsFunc(scans[1:], func(scan *Scan) bool { return len(scan.Terms) <= maxKeysetTermCount }) {
		return scans[1:]
	}
	return scans
}

func appendPointers(pointers []*Predicate, predicates []Predicate) []*Predicate {
	for i := range predicates {
		pointers = append(pointers, &predicates[i])
	}
	return pointers
}

type deriver struct {
	table     *logical.Table
	layout    *encoding.IndexLayout
	columns   []encoding.KeyColumn
	isStopped func() bool
}

// termMatch is a term with the predicates that narrow it, and those of them that it expresses exactly.
type termMatch struct {
	term        term
	used, exact []*Predicate
	spanCount   int
}

func (m *termMatch) use(predicate *Predicate, isExact bool) {
	m.used = append(m.used, predicate)
	if isExact && m.term.optionalDepth == 0 {
		m.exact = append(m.exact, predicate)
	}
}

// matchBranches returns a term for each branch of or, or nil if some branch narrows nothing.
func (d *deriver) matchBranches(conjuncts []*Predicate, or *Predicate) []termMatch {
	matches := make([]termMatch, len(or.branches))
	for i, branch := range or.branches {
		if d.isStopped() {
			return nil
		}
		own := appendPointers(nil, branch)
		match := d.matchTerm(slices.Concat(own, conjuncts))
		for _, predicate := range own {
			if predicate.kind == guard {
				match.term.guards = append(match.term.guards, predicate.Condition)
				match.use(predicate, true)
			}
		}
		if !slices.ContainsFunc(own, func(p *Predicate) bool { return slices.Contains(match.used, p) }) {
			return nil
		}
		if !slices.ContainsFunc(own, func(p *Predicate) bool { return !slices.Contains(match.exact, p) }) {
			match.exact = append(match.exact, or)
		}
		matches[i] = match
	}
	return matches
}

func (d *deriver) matchTerm(predicates []*Predicate) termMatch {
	match := termMatch{spanCount: 1}
	hasList, hasArray, isPoint := false, false, true
	for _, column := range d.columns {
		best := findShortestEquality(predicates, column.Column)
		if best == nil {
			break
		}
		count := best.estimateValueCount()
		if count > 1 && match.spanCount > 1 && match.spanCount*count > maxCombinationCount {
			break
		}
		match.spanCount *= count
		if _, _, isFixed := best.GetFixedColumn(); !isFixed {
			hasArray = hasArray || slices.ContainsFunc(best.operands, func(o operand) bool { return o.isArray })
			if hasList && hasArray && match.term.optionalDepth == 0 {
				match.term.optionalDepth = len(match.term.levels)
			}
			hasList = true
		}
		// In a unique index, the key of an entry with a NULL continues with the primary key.
		isPoint = isPoint && best.RejectsNull(column.Column)
		match.term.levels = append(match.term.levels, level{column: column, operands: best.operands})
		match.use(best, true)
	}
	if depth := len(match.term.levels); depth < len(d.columns) {
		d.matchBounds(&match, predicates, depth)
	} else {
		match.term.isPoint = isPoint
	}
	return match
}

func findShortestEquality(predicates []*Predicate, position int) *Predicate {
	var best *Predicate
	bestCount := 0
	for _, predicate := range predicates {
		if predicate.kind != equality || predicate.columns[0] != position {
			continue
		}
		if count := predicate.estimateValueCount(); best == nil || count < bestCount {
			best, bestCount = predicate, count
		}
	}
	return best
}

// matchBounds adds the predicates that bound the key column at depth.
func (d *deriver) matchBounds(match *termMatch, predicates []*Predicate, depth int) {
	term, column := &match.term, d.columns[depth]
	term.boundedColumn = column
	for _, predicate := range predicates {
		isOnColumn := len(predicate.columns) > 0 && predicate.columns[0] == column.Column
		switch {
		case predicate.kind == inequality && isOnColumn:
			bound, isExact := d.matchBound(predicate, depth)
			term.bounds, term.excludesNull = append(term.bounds, bound), true
			match.use(predicate, isExact)
		case predicate.kind == inequality && depth > 0 && predicate.columns[0] == d.columns[0].Column:
			// A row comparison whose leading fields also have equalities.
			if bound, _ := d.matchBound(predicate, 0); len(bound.levels) > depth {
				bound.startsAtIndexID = true
				term.bounds = append(term.bounds, bound)
				match.use(predicate, false)
			}
		case predicate.kind == likePrefix && isOnColumn:
			term.patterns, term.excludesNull = append(term.patterns, predicate.operands[0]), true
			match.use(predicate, false)
		case predicate.kind == notNull && isOnColumn:
			term.excludesNull = true
			match.use(predicate, true)
		}
	}
}

// matchBound matches the fields of an inequality with the key columns from depth on, for as long as
// they have one direction.
func (d *deriver) matchBound(predicate *Predicate, depth int) (result bound, isExact bool) {
	result.isGreater = predicate.operator == expr.Greater || predicate.operator == expr.GreaterOrEqual
	result.isInclusive = predicate.operator == expr.GreaterOrEqual || predicate.operator == expr.LessOrEqual
	isExact = true
	for i, position := range predicate.columns {
		if depth+i == len(d.columns) {
			break
		}
		column := d.columns[depth+i]
		if column.Column != position || column.IsDescending != d.columns[depth].IsDescending {
			break
		}
		// A NULL in a later field can lie inside the span, although the comparison is then not true.
		isExact = isExact && (i == 0 || d.table.Columns[position].NotNull)
		result.levels = append(result.levels, level{column: column, operands: predicate.operands[i : i+1]})
	}
	if predicate.isTruncated || len(result.levels) < len(predicate.columns) {
		result.isInclusive, isExact = true, false
	}
	return result, isExact
}

func (d *deriver) buildScan(conjuncts []*Predicate, or *Predicate, matches []termMatch) *Scan {
	builder := &Builder{indexID: d.layout.IndexID, bucketCount: d.layout.BucketCount, firstColumn: d.layout.KeyColumns[0]}
	scan := &Scan{Builder: builder, IsPoints: true}
	// exactCounts has, for each predicate, the number of leading matches that all express it exactly.
	exactCounts, isUsed := map[*Predicate]int{}, map[*Predicate]bool{}
	for matchIndex, match := range matches {
		for _, predicate := range match.exact {
			if exactCounts[predicate] == matchIndex {
				exactCounts[predicate]++
			}
		}
		builder.terms = append(builder.terms, match.term)
		if len(match.term.levels) == 0 {
			match.spanCount = max(builder.bucketCount, 1)
		}
		scan.SpanCount += match.spanCount
		scan.IsPoints = scan.IsPoints && match.term.isPoint && (len(matches) == 1 || match.term.optionalDepth == 0)
		conditions := make([]expr.Expr, len(match.used))
		for i, predicate := range match.used {
			conditions[i], isUsed[predicate] = predicate.Condition, true
		}
		scan.Terms = append(scan.Terms, conditions)
	}
	for i := range builder.terms {
		builder.terms[i].isPoint = scan.IsPoints
	}
	for _, predicate := range conjuncts {
		if !predicate.IsImplied && exactCounts[predicate] < len(matches) {
			scan.Residual = append(scan.Residual, predicate.Condition)
		}
		if predicate == or || isUsed[predicate] {
			builder.conditions = append(builder.conditions, predicate.Condition)
		}
	}
	builder.isSingleSpan = len(matches) == 1 && len(builder.listMultiValueDepths()) == 0
	return scan
}
