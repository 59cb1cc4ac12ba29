package differential

import (
	"fmt"
	"slices"
	"strings"
)

// orderItem is a column of an ORDER BY clause with its options.
type orderItem struct {
	column
	options string
}

// generateOrder returns sort keys, which often follow an index in either direction, wholly or in part.
func (s *schemaSource) generateOrder(r *relation) (items []orderItem) {
	if isReversed := s.decide(50); s.decide(70) {
		for _, part := range r.indexOrder[:min(len(r.indexOrder), pick(s.source, 1, 3, 3))] {
			items = append(items, orderItem{part.getKey(r.columns), part.formatOrder(isReversed != s.decide(8))})
		}
	}
	for len(items) == 0 || s.decide(25) {
		items = append(items, orderItem{pick(s.source, r.columns...), pick(s.source, "", "", " DESC", " NULLS FIRST", " DESC NULLS LAST")})
	}
	return items
}

func (s *schemaSource) generateTotalOrder(r *relation) string {
	items := s.generateOrder(r)
	direction := pick(s.source, "", " DESC", items[0].options)
	for _, key := range r.keys {
		items = append(items, orderItem{column{name: key}, direction})
	}
	return formatOrder(items)
}

func formatOrder(items []orderItem) string {
	texts := make([]string, len(items))
	for index, item := range items {
		texts[index] = item.name + item.options
	}
	return strings.Join(texts, ", ")
}

func (s *schemaSource) generateLimit() string {
	count := []string{"0", "1", "1", "2", "3", "7", "20", nullText}[s.values.IntN(8)]
	if count == nullText || s.decide(25) {
		count = s.formatUntyped(count)
	}
	return " LIMIT " + count + pick(s.source, "", "", "", " OFFSET 1", " OFFSET 4")
}

// generateGrouping returns the columns of an aggregate query on r, and its GROUP BY and HAVING clauses.
func (s *schemaSource) generateGrouping(r *relation) (groups, aggregates []column, clause string) {
	s.hasGrouping = true
	if s.decide(70) {
		var names []string
		for _, item := range s.generateOrder(r) {
			groups = append(groups, item.column)
			names = append(names, item.name)
		}
		clause = " GROUP BY " + strings.Join(names, ", ")
	}
	for range 1 + s.random.IntN(3) {
		aggregates = append(aggregates, s.generateAggregate(r.columns))
	}
	if s.decide(20) {
		clause += " HAVING " + s.generateColumnCondition(s.generateAggregate(r.columns), nil)
	}
	return groups, aggregates, clause
}

// generateAggregate avoids sums of floats, which depend on the order of the rows.
func (s *schemaSource) generateAggregate(scope []column) column {
	c := pick(s.source, scope...)
	result := column{name: pick(s.source, "count(*)", "count("+c.name+")", "count(DISTINCT "+c.name+")"), dataType: findTypes("int8")[0]}
	switch family := c.dataType.family; {
	case s.decide(35) || family == "uuid":
	case family == "bool":
		result = column{name: pick(s.source, "bool_and(", "bool_or(") + c.name + ")", dataType: c.dataType}
	case strings.HasPrefix(c.dataType.name, "int") && family == "number" && s.decide(50):
		result.name = pick(s.source, "sum(", "avg(", "sum(DISTINCT ") + c.name + ")"
	default:
		result = column{name: pick(s.source, "min(", "max(") + c.name + ")", dataType: c.dataType}
	}
	if s.decide(10) {
		result.name += " FILTER (WHERE " + s.generateCondition(scope, 0) + ")"
	}
	return result
}

// generateQuery returns a SELECT without a LIMIT clause, and the rules for its result.
func (s *schemaSource) generateQuery() (sql string, rules expectation) {
	joinCount, depth := pick(s.source, 0, 0, 0, 0, 1, 1, 1, 2, 2, 3), pick(s.source, 0, 1, 1, 2)
	if joinCount == 3 {
		depth = 0
	}
	if s.isLarge {
		joinCount, depth = min(joinCount, 1), min(depth, 1-min(joinCount, 1))
	}
	from, where := s.generateFrom(joinCount, depth, nil)
	prefix, grouping, order := "", "", ""
	outputs := from
	switch choice := s.random.IntN(20); {
	case choice < 3:
		groups, aggregates, clause := s.generateGrouping(from)
		outputs, grouping = &relation{columns: slices.Concat(groups, aggregates)}, clause
	case choice < 5:
		s.hasGrouping, prefix = true, "DISTINCT "
	}
	var items []string
	switch choice := s.random.IntN(10); {
	case choice < 4 && outputs == from && prefix == "":
		order, rules.orderedColumnCount = " ORDER BY "+s.generateTotalOrder(from), totalOrder
	case choice < 8:
		keys := s.generateOrder(outputs)
		for _, key := range keys {
			items = append(items, key.name)
		}
		order, rules.orderedColumnCount = " ORDER BY "+formatOrder(keys), len(keys)
	}
	if outputs == from && s.decide(15) {
		items = append(items, "*")
	}
	for len(items) == 0 || s.decide(55) {
		items = append(items, pick(s.source, outputs.columns...).name)
	}
	if outputs == from && s.decide(15) {
		items = append(items, s.generateExpression(from.columns).name)
	}
	if outputs == from && s.decide(8) && (!s.isLarge || joinCount == 0) {
		inner := s.generateRelation(nil, 0)
		s.hasGrouping = true
		items = append(items, fmt.Sprintf("(SELECT %s FROM %s WHERE %s)", s.generateAggregate(inner.columns).name, inner.text, s.generateIndexCondition(inner, from.columns)))
	}
	if s.decide(8) && !s.isLarge {
		items = append(items, s.generateNestedSubquery(from.columns, outputs != from))
	}
	rules.mayPickEqualValue = s.hasGrouping
	return "SELECT " + prefix + strings.Join(items, ", ") + " FROM " + from.text + where + grouping + order, rules
}
