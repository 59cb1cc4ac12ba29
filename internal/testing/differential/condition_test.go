package differential

import (
	"fmt"
	"slices"
	"strings"
)

// The generated conditions cannot fail, since which rows reach an error depends on the plan.

func (s *schemaSource) pickOperator() string {
	return pick(s.source, "=", "=", "=", "<>", "<", "<=", ">", ">=")
}

// pickComparable returns a column of candidates that can be compared with c.
func (s *schemaSource) pickComparable(c column, candidates []column) (other column, ok bool) {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(other column) bool {
		return other.dataType.family != c.dataType.family || other.name == c.name
	})
	if len(candidates) == 0 {
		return column{}, false
	}
	return pick(s.source, candidates...), true
}

// generateOperand returns a value to compare c with, of any type of its family, or a column of outer.
func (s *schemaSource) generateOperand(c column, outer []column) string {
	if other, ok := s.pickComparable(c, outer); ok && s.decide(85) {
		return other.name
	}
	if strings.HasSuffix(c.name, ".id") && s.decide(70) {
		return fmt.Sprint(s.values.IntN(50))
	}
	if s.decide(50) {
		return s.formatUntyped(s.pickValue(c.dataType, 15, 3))
	}
	dataType := s.pickFamilyType(c.dataType.family)
	return s.formatTyped(s.pickValue(dataType, 25, 3), dataType)
}

// generateList returns the rest of an IN or ANY condition on c, with repeated values and NULLs.
func (s *schemaSource) generateList(c column) string {
	dataType := c.dataType
	if dataType.family == "number" && s.decide(30) {
		dataType = findTypes(pick(s.source, "int4", "int8", "numeric"))[0]
	}
	values := make([]string, pick(s.source, 1, 2, 3, 5, 12))
	isArray := s.decide(40) && !dataType.isArray()
	for index := range values {
		value := s.pickValue(dataType, 15, 5)
		switch {
		case !isArray && dataType == c.dataType:
			values[index] = s.formatUntyped(value)
		case !isArray:
			values[index] = s.formatTyped(strings.Replace(value, "1e40", "7", 1), dataType)
		case value == nullText:
			values[index] = "NULL"
		default:
			values[index] = `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(value) + `"`
		}
	}
	if isArray {
		return fmt.Sprintf(" %s (%s::%s[])", pick(s.source, "= ANY", "= ANY", "= ANY", "= ANY", "<> ALL", "< ANY", ">= ALL"), s.formatUntyped("{"+strings.Join(values[s.random.IntN(2):], ",")+"}"), dataType.name)
	}
	return pick(s.source, "", "", "", "", " NOT") + " IN (" + strings.Join(values, ", ") + ")"
}

func (s *schemaSource) generateRowComparison(columns, outer []column) string {
	var names, values []string
	for _, c := range columns {
		names, values = append(names, c.name), append(values, s.generateOperand(c, outer))
	}
	return fmt.Sprintf("(%s) %s (%s)", strings.Join(names, ", "), pick(s.source, "<", "<=", ">", ">=", "="), strings.Join(values, ", "))
}

// generateColumnCondition returns a condition on c alone, or on c and a column of outer.
func (s *schemaSource) generateColumnCondition(c column, outer []column) string {
	switch choice := s.random.IntN(20); {
	case choice < 2:
		return c.name + pick(s.source, " IS NULL", " IS NOT NULL")
	case choice < 5:
		return c.name + s.generateList(c)
	case choice < 7:
		return fmt.Sprintf("%s %sBETWEEN %s AND %s", c.name, pick(s.source, "", "", "NOT "), s.generateOperand(c, outer), s.generateOperand(c, nil))
	case choice < 8:
		return fmt.Sprintf("%s IS %sDISTINCT FROM %s", c.name, pick(s.source, "", "NOT "), s.generateOperand(c, outer))
	case choice < 12 && c.dataType.family == "text":
		pattern := pick(s.source, "a%", "ab%", "a", "%", "", "_", "a_%", `b\%`, "%b%", "é%", "A%", "ab\U0010ffff%", nullText)
		return c.name + pick(s.source, " LIKE ", " LIKE ", " ILIKE ", " NOT LIKE ") + s.formatUntyped(pattern)
	case choice < 12 && c.dataType.family == "bool":
		return fmt.Sprintf(pick(s.source, "%s", "NOT %s", "%s IS TRUE", "%s IS NOT FALSE"), c.name)
	case choice < 14:
		return s.generateOperand(c, outer) + " " + s.pickOperator() + " " + c.name
	}
	return c.name + " " + s.pickOperator() + " " + s.generateOperand(c, outer)
}

// generateIndexCondition returns a condition that an index of r can serve: equalities on a prefix,
// then a restriction of the next columns. It records the rest of the index in r.
func (s *schemaSource) generateIndexCondition(r *relation, outer []column) string {
	if len(r.indexes) == 0 {
		return s.generateColumnCondition(pick(s.source, r.columns...), outer)
	}
	index := pick(s.source, r.indexes...)
	prefixLength := min(len(index), pick(s.source, 0, 0, 1, 1, 1, 2))
	if outer != nil {
		prefixLength = max(prefixLength, 1)
	}
	var terms []string
	for _, part := range index[:prefixLength] {
		switch c := part.getKey(r.columns); {
		case outer == nil && s.decide(30):
			terms = append(terms, c.name+s.generateList(c))
		case outer == nil && s.decide(10):
			terms = append(terms, c.name+" IS NULL")
		default:
			terms = append(terms, c.name+" = "+s.generateOperand(c, outer))
		}
	}
	r.indexOrder = index[prefixLength:]
	var remaining []column
	for _, part := range r.indexOrder {
		remaining = append(remaining, part.getKey(r.columns))
	}
	switch {
	case len(remaining) > 0 && s.decide(25):
		remaining = append(remaining, r.columns[0])
		terms = append(terms, s.generateRowComparison(remaining[:2+s.random.IntN(len(remaining)-1)], outer))
	case len(remaining) > 0 && (prefixLength == 0 || s.decide(40)):
		for range pick(s.source, 1, 1, 2) {
			terms = append(terms, s.generateColumnCondition(remaining[0], outer))
		}
	}
	if s.decide(50) {
		return strings.Join(append(terms, listPredicateTerms(index, r.columns)...), " AND ")
	}
	// These conditions may or may not imply the predicate.
	for _, part := range index {
		if part.predicate != "" {
			terms = append(terms, s.generateColumnCondition(r.columns[part.predicatePosition], nil))
		}
	}
	return strings.Join(terms, " AND ")
}

// generateCondition returns any condition on scope, with at most depth levels of logic and subqueries.
func (s *schemaSource) generateCondition(scope []column, depth int) string {
	c := pick(s.source, scope...)
	switch choice := s.random.IntN(20); {
	case depth > 0 && choice < 4:
		return "(" + s.generateCondition(scope, depth-1) + pick(s.source, " OR ", " OR ", " AND ") + s.generateCondition(scope, depth-1) + ")"
	case depth > 0 && choice < 5:
		return "NOT (" + s.generateCondition(scope, depth-1) + ")"
	case depth > 0 && choice < 9:
		return s.generateSubqueryCondition(c, scope, depth-1)
	case choice < 10 && s.decide(50):
		return s.generateColumnCondition(c, nil) + " OR " + s.generateColumnCondition(c, nil)
	case choice < 10:
		shared, other := s.generateColumnCondition(c, scope), pick(s.source, scope...)
		return fmt.Sprintf("(%s AND %s OR %s AND %s)", shared, s.generateColumnCondition(other, nil), shared, s.generateColumnCondition(other, nil))
	case choice < 11:
		return s.generateRowComparison([]column{c, pick(s.source, scope...)}, nil)
	case choice < 13:
		return s.generateColumnCondition(s.generateExpression(scope), nil)
	case choice < 15:
		return s.generateColumnCondition(c, scope)
	case choice < 17:
		return s.generateOptionalCondition(c)
	case depth > 0 && choice < 18:
		return s.generateGuardedCondition(scope)
	}
	return s.generateColumnCondition(c, nil)
}

func (s *schemaSource) generateSubqueryCondition(c column, scope []column, depth int) string {
	inner := s.newTableRelation(pick(s.source, s.tables...))
	other, isComparable := s.pickComparable(c, inner.columns)
	if !isComparable || s.decide(45) {
		condition := s.generateIndexCondition(inner, scope)
		if s.decide(40) {
			condition += " AND (" + s.generateCondition(slices.Concat(inner.columns, scope), depth) + ")"
		}
		return fmt.Sprintf("%sEXISTS (SELECT 1 FROM %s WHERE %s)", pick(s.source, "", "NOT "), inner.text, condition)
	}
	condition := s.generateIndexCondition(inner, scope[:pick(s.source, 0, len(scope))])
	test := pick(s.source, "IN", "IN", "NOT IN", s.pickOperator()+pick(s.source, " ANY", " ALL"))
	if s.decide(20) {
		return fmt.Sprintf("%s %s (SELECT %s FROM %s WHERE %s ORDER BY %s LIMIT 1)", c.name, s.pickOperator(), other.name, inner.text, condition, s.generateTotalOrder(inner))
	}
	return fmt.Sprintf("%s %s (SELECT %s FROM %s WHERE %s)", c.name, test, other.name, inner.text, condition)
}

// generateExpression returns a computed column. Those that hide NULLs test the padding of outer joins.
func (s *schemaSource) generateExpression(scope []column) column {
	c := pick(s.source, scope...)
	switch s.random.IntN(6) {
	case 0:
		return column{name: fmt.Sprintf("COALESCE(%s, %s)", c.name, s.formatUntyped(s.pickValue(c.dataType, 0, 0))), dataType: c.dataType}
	case 1:
		return column{name: fmt.Sprintf("CASE WHEN %s THEN %s END", s.generateColumnCondition(pick(s.source, scope...), nil), c.name), dataType: c.dataType}
	case 2:
		return column{name: "(" + c.name + " IS NULL)", dataType: findTypes("bool")[0]}
	case 3:
		return column{name: s.formatTyped(s.pickValue(c.dataType, 0, 0), c.dataType), dataType: c.dataType}
	case 4:
		return column{name: fmt.Sprintf("CASE %s WHEN %s THEN NULL ELSE %s END", c.name, s.generateOperand(c, scope), c.name), dataType: c.dataType}
	}
	return column{name: "(" + s.generateColumnCondition(c, scope) + ")", dataType: findTypes("bool")[0]}
}
