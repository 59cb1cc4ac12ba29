package differential

import (
	"fmt"
	"slices"
	"strings"
)

// relation is an item of a FROM clause, or a join of several.
type relation struct {
	text, alias string
	columns     []column
	// keys are the columns that together tell its rows apart.
	keys    []string
	indexes [][]indexColumn
	// indexOrder is the order in which the index of the last generated condition returns rows.
	indexOrder []indexColumn
}

func (s *schemaSource) newAlias() string {
	s.aliasCount++
	return fmt.Sprintf("r%d", s.aliasCount)
}

func (s *schemaSource) newTableRelation(t *table) *relation {
	alias := s.newAlias()
	result := &relation{text: t.name + " " + alias, alias: alias, keys: []string{alias + ".id"}, indexes: t.indexes}
	for _, c := range t.columns {
		result.columns = append(result.columns, column{name: alias + "." + c.name, dataType: c.dataType})
	}
	if len(t.indexes) > 0 {
		result.indexOrder = pick(s.source, t.indexes...)
	}
	return result
}

// addColumn adds a column to a relation that has an alias, and returns its unqualified name.
func (r *relation) addColumn(dataType *sqlType, isKey bool) string {
	name := fmt.Sprintf("x%d", len(r.columns))
	r.columns = append(r.columns, column{name: r.alias + "." + name, dataType: dataType})
	if isKey {
		r.keys = append(r.keys, r.alias+"."+name)
	}
	return name
}

// generateRelation returns an item of a FROM clause. It is a lateral subquery if outer is not nil.
func (s *schemaSource) generateRelation(outer []column, depth int) *relation {
	choice := s.random.IntN(100)
	switch {
	case outer != nil:
		result := s.generateSubquery(outer, depth)
		result.text = "LATERAL " + result.text
		return result
	case depth == 0 || choice < 68:
		return s.newTableRelation(pick(s.source, s.tables...))
	case choice < 74:
		return s.generateConstantRelation()
	case choice < 80:
		return s.generateUnion()
	case choice < 85:
		return s.generateSharedRelation()
	}
	return s.generateSubquery(nil, depth)
}

// generateConstantRelation returns VALUES or unnest, with values of a column's type and a row number.
func (s *schemaSource) generateConstantRelation() *relation {
	result := &relation{alias: s.newAlias()}
	dataType := pick(s.source, pick(s.source, s.tables...).columns...).dataType
	names := result.addColumn(dataType, false) + ", " + result.addColumn(findTypes("int8")[0], true)
	var values, rows []string
	for index := range 1 + s.random.IntN(6) {
		value := s.formatTyped(s.pickValue(dataType, 15, 10), dataType)
		values, rows = append(values, value), append(rows, fmt.Sprintf("(%s, %d)", value, index))
	}
	text := "(VALUES " + strings.Join(rows, ", ") + ")"
	if s.decide(50) && !dataType.isArray() {
		text = "unnest(ARRAY[" + strings.Join(values, ", ") + "]) WITH ORDINALITY"
	}
	result.text = fmt.Sprintf("%s %s(%s)", text, result.alias, names)
	return result
}

// generateUnion returns the union of two selections from one table.
func (s *schemaSource) generateUnion() *relation {
	t, result, operator := pick(s.source, s.tables...), &relation{alias: s.newAlias()}, pick(s.source, " UNION ", " UNION ALL ")
	var names, branches []string
	for index, c := range t.columns {
		names = append(names, result.addColumn(c.dataType, index == 0))
	}
	for range 2 {
		branch := s.newTableRelation(t)
		text := fmt.Sprintf("SELECT * FROM %s WHERE %s", branch.text, s.generateIndexCondition(branch, nil))
		if s.decide(30) {
			text = "(" + text + " ORDER BY " + s.generateTotalOrder(branch) + s.generateLimit() + ")"
		}
		branches = append(branches, text)
	}
	// Rows with the same id are identical, so no order can tell them apart.
	result.text = fmt.Sprintf("(%s) %s(%s)", strings.Join(branches, operator), result.alias, strings.Join(names, ", "))
	return result
}

func (s *schemaSource) generateSubquery(outer []column, depth int) *relation {
	inner, where := s.generateFrom(pick(s.source, 0, 0, 0, 1), depth-1, outer)
	result := &relation{alias: s.newAlias()}
	var items []string
	addItem := func(c column, isKey bool) { items = append(items, c.name+" AS "+result.addColumn(c.dataType, isKey)) }
	prefix, suffix, rankCondition := "", "", ""
	switch choice := s.random.IntN(10); {
	case choice < 2:
		groups, aggregates, clause := s.generateGrouping(inner)
		for index, c := range slices.Concat(groups, aggregates) {
			addItem(c, index < max(len(groups), 1))
		}
		suffix = clause
	case choice < 3:
		s.hasGrouping, prefix = true, "DISTINCT "
		addItem(pick(s.source, inner.columns...), true)
		addItem(pick(s.source, inner.columns...), true)
	default:
		for _, c := range inner.columns {
			if isKey := slices.Contains(inner.keys, c.name); isKey || s.decide(70) {
				addItem(c, isKey)
			}
		}
		if s.decide(40) {
			addItem(s.generateExpression(inner.columns), false)
		}
		if first := s.generateOrder(inner)[0]; s.decide(15) {
			prefix = "DISTINCT ON (" + first.name + ") "
			suffix = " ORDER BY " + first.name + first.options + ", " + s.generateTotalOrder(inner)
		} else if s.decide(20) {
			addItem(column{name: fmt.Sprintf("row_number() OVER (%s ORDER BY %s)", s.generatePartition(inner), s.generateTotalOrder(inner)), dataType: findTypes("int8")[0]}, false)
			rankCondition = fmt.Sprintf("x%d %s %d", len(items)-1, pick(s.source, "<=", "<=", "<", "=", ">"), s.values.IntN(4))
		} else if s.decide(65) {
			suffix = " ORDER BY " + s.generateTotalOrder(inner) + s.generateLimit()
		}
	}
	text := fmt.Sprintf("SELECT %s%s FROM %s%s%s", prefix, strings.Join(items, ", "), inner.text, where, suffix)
	if rankCondition != "" {
		text = "SELECT * FROM (" + text + ") ranked WHERE " + rankCondition
	}
	if s.decide(15) {
		text = "WITH w AS (" + text + ") SELECT * FROM w"
	}
	result.text = "(" + text + ") " + result.alias
	return result
}

// generatePartition returns a PARTITION BY clause, usually on the start of an index, or none.
func (s *schemaSource) generatePartition(r *relation) string {
	switch {
	case len(r.indexes) > 0 && s.decide(70):
		return "PARTITION BY " + pick(s.source, r.indexes...)[0].getKey(r.columns).name
	case s.decide(70):
		return "PARTITION BY " + pick(s.source, r.columns...).name + ", " + pick(s.source, r.columns...).name
	}
	return ""
}

// generateFrom returns a join of joinCount + 1 relations and a WHERE clause, which may refer to outer.
func (s *schemaSource) generateFrom(joinCount, depth int, outer []column) (result *relation, where string) {
	result = s.generateRelation(nil, depth)
	var terms []string
	if outer != nil || s.decide(65) {
		terms = append(terms, s.generateIndexCondition(result, outer))
	}
	for range joinCount {
		kind := pick(s.source, "JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN")
		var right *relation
		condition := "true"
		if kind != "RIGHT JOIN" && depth > 0 && s.decide(20) {
			right = s.generateRelation(result.columns, depth)
		} else {
			right = s.generateRelation(nil, depth)
			if depth > 0 && s.decide(8) {
				right = s.generateNestedJoin(right)
			}
			condition = s.generateIndexCondition(right, result.columns)
		}
		result.columns, result.keys = slices.Concat(result.columns, right.columns), slices.Concat(result.keys, right.keys)
		if s.decide(30) {
			condition += " AND (" + s.generateCondition(result.columns[pick(s.source, 0, len(result.columns)-len(right.columns)):], 0) + ")"
		}
		result.text += fmt.Sprintf(" %s %s ON %s", kind, right.text, condition)
	}
	if s.decide(45) {
		terms = append(terms, "("+s.generateCondition(result.columns, depth)+")")
	}
	if terms == nil {
		return result, ""
	}
	return result, " WHERE " + strings.Join(terms, " AND ")
}

// generateNestedJoin returns a parenthesized join of left and a table.
func (s *schemaSource) generateNestedJoin(left *relation) *relation {
	right := s.generateRelation(nil, 0)
	left.text = fmt.Sprintf("(%s %s %s ON %s)", left.text, pick(s.source, "JOIN", "LEFT JOIN"), right.text, s.generateIndexCondition(right, left.columns))
	left.columns, left.keys = slices.Concat(left.columns, right.columns), slices.Concat(left.keys, right.keys)
	return left
}
