package differential

import (
	"fmt"
	"slices"
	"strings"
)

// shapeSource generates nested queries on the tables of shape_schema_test.go. Joins follow foreign keys, so they have matches.
type shapeSource struct {
	*source
	tablePrefix string
	aliasCount  int
	// maxRowCount bounds the estimated rows of each FROM clause of the current query.
	maxRowCount float64
}

// generateFilter returns a condition on r that keeps about fraction of its rows.
func (s *shapeSource) generateFilter(r *shapeRelation, fraction float64) string {
	c := pick(s.source, r.columns...)
	for attempt := 0; attempt < 2 && !c.isIndexed; attempt++ {
		c = pick(s.source, r.columns...)
	}
	for _, other := range r.columns {
		if float64(c.domain.size)*fraction < 1 && other.domain.size > c.domain.size {
			c = other
		}
	}
	count := max(int(float64(c.domain.size)*fraction), 1)
	start := 1 + s.random.IntN(c.domain.size-count+1)
	r.rowCount *= float64(count) / float64(c.domain.size)
	switch {
	case count == 1 || c.domain == productDomain && s.decide(60):
		return fmt.Sprintf("%s = %d", c.name, start)
	case count < 40 && s.decide(40):
		return fmt.Sprintf("%s IN (%d, %d, %d)", c.name, start, start+count/2, 1+s.random.IntN(c.domain.size))
	case s.decide(12):
		other := pick(s.source, r.columns...)
		r.rowCount += r.rowCount / fraction / float64(other.domain.size)
		return fmt.Sprintf("(%s <= %d OR %s = %d)", c.name, count, other.name, 1+s.random.IntN(other.domain.size))
	}
	return fmt.Sprintf("%s BETWEEN %d AND %d", c.name, start, start+count-1)
}

// generateSelectiveFilter prefers an equality on an index, whose entries are then in the order of the primary key.
func (s *shapeSource) generateSelectiveFilter(r *shapeRelation, joinCondition string) string {
	for _, c := range r.columns[1:] {
		if c.isIndexed && !strings.HasPrefix(joinCondition, c.name) && s.decide(70) {
			r.rowCount /= float64(c.domain.size)
			return fmt.Sprintf("%s = %d", c.name, 1+s.random.IntN(c.domain.size))
		}
	}
	return s.generateFilter(r, min(s.maxRowCount/r.rowCount, 0.5)/pick(s.source, 1.0, 8))
}

// findJoinColumns returns a random pair of columns of one large domain. With needsIndex, right has an index on its column.
func (s *shapeSource) findJoinColumns(left, right *shapeRelation, needsIndex bool) (leftColumn, rightColumn shapeColumn, ok bool) {
	var pairs [][2]shapeColumn
	for _, first := range left.columns {
		for _, second := range right.columns {
			if first.domain == second.domain && first.domain != categoryDomain && first.domain != timeDomain && (second.isIndexed || !needsIndex) &&
				(!strings.HasSuffix(first.name, ".id") || !strings.HasSuffix(second.name, ".id") || s.decide(10)) {
				pairs = append(pairs, [2]shapeColumn{first, second})
			}
		}
	}
	if len(pairs) == 0 {
		return leftColumn, rightColumn, false
	}
	pair := pick(s.source, pairs...)
	return pair[0], pair[1], true
}

// correlateTable returns a table with the rows that match one row of outer, and the condition for that. It returns nil if there is none.
func (s *shapeSource) correlateTable(outer *shapeRelation) (*shapeRelation, string) {
	for _, index := range s.random.Perm(len(shapeTables)) {
		inner := s.newTableRelation(shapeTables[index])
		if left, right, ok := s.findJoinColumns(outer, inner, true); ok && (inner.rowCount < 20*float64(right.domain.size) || outer.rowCount < 50) {
			inner.rowCount /= float64(right.domain.size)
			return inner, right.name + " = " + left.name
		}
	}
	return nil, ""
}

// generateCorrelatedFrom returns the FROM and WHERE clauses of a subquery that runs for each row of outer, or nil.
func (s *shapeSource) generateCorrelatedFrom(outer *shapeRelation, depth int) *shapeRelation {
	inner, condition := s.correlateTable(outer)
	if inner == nil {
		return nil
	}
	terms := []string{condition}
	if s.decide(70) {
		unfilteredCount := inner.rowCount
		terms = append(terms, s.generateFilter(inner, pick(s.source, 0.002, 0.002, 0.02, 0.5)))
		inner.rowCount = unfilteredCount
	}
	if s.decide(50) {
		terms = append(terms, pick(s.source, inner.columns...).name+pick(s.source, " <> ", " <> ", " > ", " < ")+pick(s.source, outer.columns...).name)
	}
	if depth > 0 && s.decide(35) {
		inner.rowCount *= outer.rowCount
		terms = append(terms, s.generateSubqueryCondition(inner, depth-1))
		inner.rowCount /= outer.rowCount
	}
	inner.text += " WHERE " + strings.Join(terms, " AND ")
	return inner
}

// generateSubqueryCondition returns EXISTS or IN for the rows of r.
func (s *shapeSource) generateSubqueryCondition(r *shapeRelation, depth int) string {
	if depth > 0 && s.decide(35) {
		inner := s.generateSubquery(depth - 1)
		if left, right, ok := s.findJoinColumns(r, inner, false); ok {
			return fmt.Sprintf("%s IN (SELECT %s FROM %s)", s.wrapColumnInExpression(left.name), right.name, inner.text)
		}
	}
	if inner := s.generateCorrelatedFrom(r, depth); inner != nil {
		return pick(s.source, "", "", "", "", "NOT ") + "EXISTS (SELECT 1 FROM " + inner.text + ")"
	}
	return "true"
}

// wrapColumnInExpression sometimes returns an expression with the value of column that is volatile, or that the planner cannot look into.
func (s *shapeSource) wrapColumnInExpression(column string) string {
	if s.decide(90) {
		return column
	}
	return fmt.Sprintf(pick(s.source, "(%s + (random() * 0)::int)", "(%s + 0)", "(SELECT %s + (random() * 0)::int)"), column)
}

// addJoin joins another relation to r.
func (s *shapeSource) addJoin(r *shapeRelation, depth int) {
	kind := pick(s.source, "JOIN", "JOIN", "LEFT JOIN")
	var right *shapeRelation
	var condition string
	switch choice := s.random.IntN(10); {
	case choice < 2 && depth > 0:
		if from := s.generateCorrelatedFrom(r, depth-1); from != nil {
			s.joinLateral(r, from, kind, pick(s.source, pageSelect, pageSelect, groupedSelect))
		}
	case choice < 4 && depth > 0:
		subquery := s.generateSubquery(depth - 1)
		if left, key, ok := s.findJoinColumns(r, subquery, false); ok && subquery.rowCount < 20*float64(key.domain.size) {
			right, condition = subquery, key.name+" = "+left.name
			right.rowCount = max(right.rowCount/float64(key.domain.size), 0.3)
		}
	default:
		right, condition = s.correlateTable(r)
		if right != nil && depth >= 0 && (choice < 6 || s.isReport() && choice < 8) {
			kind = pick(s.source, kind, "LEFT JOIN")
			right.rowCount *= r.rowCount
			tableText := right.text
			s.addJoin(right, -1)
			right.rowCount /= r.rowCount
			if right.text != tableText {
				right.text = "(" + right.text + ")"
			}
		}
	}
	if right == nil || r.rowCount*right.rowCount > 5*s.maxRowCount {
		return
	}
	if s.decide(20) {
		condition += " AND " + s.generateFilter(new(*right), 0.5)
	}
	r.join(kind, right, condition)
}

// join appends right, whose rowCount is that for one row of r.
func (r *shapeRelation) join(kind string, right *shapeRelation, condition string) {
	r.text += fmt.Sprintf(" %s %s ON %s", kind, right.text, condition)
	isReferenced := func(name string) bool { return kind == "JOIN" && strings.HasSuffix(condition, ".id = "+name) }
	for _, c := range r.columns {
		if isReferenced(c.name) {
			r.references = append(r.references, c)
		}
	}
	for _, divisor := range r.divisors {
		if isReferenced(strings.Replace(divisor, "divisor", "product_id", 1)) {
			r.safeDivisors = append(r.safeDivisors, divisor)
		}
	}
	if kind == "LEFT JOIN" {
		right.rowCount = max(right.rowCount, 1)
	}
	r.rowCount *= right.rowCount
	r.columns, r.keys = slices.Concat(r.columns, right.columns), slices.Concat(r.keys, right.keys)
	r.divisors, r.prices, r.tokens = slices.Concat(r.divisors, right.divisors), slices.Concat(r.prices, right.prices), slices.Concat(r.tokens, right.tokens)
}

// isReport reports whether the current query may read whole tables.
func (s *shapeSource) isReport() bool { return s.maxRowCount >= float64(orderDomain.size) }

// generateWholeJoin returns all orders, with their products or with a left join of two tables.
func (s *shapeSource) generateWholeJoin() *shapeRelation {
	r := s.newTableRelation(orderTable)
	if s.decide(50) {
		s.joinByKey(r, "JOIN", s.newTableRelation(productTable))
		return r
	}
	tables := pick(s.source, [2]*shapeTable{shipmentTable, parcelTable}, [2]*shapeTable{shipmentTable, parcelTable}, [2]*shapeTable{parcelTable, shipmentTable})
	right := s.newTableRelation(tables[0])
	s.joinByKey(right, pick(s.source, "JOIN", "JOIN", "LEFT JOIN"), s.newTableRelation(tables[1]))
	right.text = "(" + right.text + ")"
	s.joinByKey(r, "LEFT JOIN", right)
	if s.decide(60) {
		r.text += " AND " + s.generateFilter(right, 0.5)
	}
	return r
}

// generateDrivenFrom returns the orders or customers with one product, for which a copy of the subquery can drive the plan.
func (s *shapeSource) generateDrivenFrom() *shapeRelation {
	tables := pick(s.source, [2]*shapeTable{orderTable, lineTable}, [2]*shapeTable{orderTable, lineTable}, [2]*shapeTable{customerTable, orderTable})
	r, inner := s.newTableRelation(tables[0]), s.newTableRelation(tables[1])
	reference := inner.columns[slices.IndexFunc(inner.columns, func(c shapeColumn) bool { return c.domain == r.columns[0].domain })]
	condition := reference.name + " = " + r.keys[0]
	inner.text += " WHERE " + condition + " AND " + s.generateSelectiveFilter(inner, condition)
	r.rowCount, inner.rowCount = inner.rowCount, 1
	if s.decide(40) {
		s.joinLateral(r, inner, "JOIN", pageSelect)
		return r
	}
	r.text += fmt.Sprintf(" WHERE EXISTS (SELECT 1 FROM %s AND %s <> %s)", inner.text, pick(s.source, inner.columns...).name, pick(s.source, r.columns[1:]...).name)
	return r
}

func (s *shapeSource) joinLateral(r, from *shapeRelation, joinKind string, kind selectKind) {
	right := s.wrapSelect(s.generateSelect(from, kind))
	right.text = "LATERAL " + right.text
	r.join(joinKind, right, "true")
}

// joinByKey joins two relations that have columns of one domain.
func (s *shapeSource) joinByKey(left *shapeRelation, kind string, right *shapeRelation) {
	leftColumn, rightColumn, _ := s.findJoinColumns(left, right, false)
	right.rowCount /= float64(rightColumn.domain.size)
	left.join(kind, right, rightColumn.name+" = "+leftColumn.name)
}

// generateFrom returns a join with its WHERE clause.
func (s *shapeSource) generateFrom(depth int) *shapeRelation {
	if s.isReport() && depth == 0 && s.decide(65) {
		return s.generateWholeJoin()
	}
	if depth == 0 && s.decide(20) {
		return s.generateDrivenFrom()
	}
	r := s.newTableRelation(pick(s.source, append([]*shapeTable{orderTable, orderTable}, shapeTables...)...))
	if depth > 0 && s.decide(60) {
		r = s.generateSubquery(depth - 1)
	}
	var terms []string
	if s.decide(40) {
		// A selective subquery that is the only condition drives the plan.
		if inner, condition := s.correlateTable(r); inner != nil && inner.rowCount < 20 {
			inner.rowCount *= r.rowCount
			condition += " AND " + s.generateSelectiveFilter(inner, condition)
			if s.decide(60) {
				condition += " AND " + pick(s.source, inner.columns...).name + " <> " + pick(s.source, r.columns...).name
			}
			terms, r.rowCount = append(terms, "EXISTS (SELECT 1 FROM "+inner.text+" WHERE "+condition+")"), min(r.rowCount, inner.rowCount)
		}
	}
	if r.rowCount > s.maxRowCount {
		terms = append(terms, s.generateFilter(r, s.maxRowCount/r.rowCount/pick(s.source, 1.0, 4)))
	}
	for range pick(s.source, 0, 0, 1, 1, 1, 2) {
		s.addJoin(r, depth)
	}
	if s.decide(25) {
		terms = append(terms, s.generateSubqueryCondition(r, depth))
	}
	if s.decide(12) {
		terms = append(terms, s.generateFilter(r, 0.6))
	}
	if terms != nil {
		r.text += " WHERE " + strings.Join(terms, " AND ")
	}
	return r
}
