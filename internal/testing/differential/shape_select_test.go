package differential

import (
	"fmt"
	"slices"
	"strings"
)

type selectKind int

const (
	plainSelect selectKind = iota
	pageSelect
	distinctSelect
	distinctOnSelect
	groupedSelect
	groupingSetsSelect
	windowSelect
	exceptSelect
)

// shapeSelect is a query whose columns are named x0, x1 and so on. Its rows do not depend on the plan.
type shapeSelect struct {
	// The names in shapeRelation are those of the select list, and its text starts after FROM.
	shapeRelation
	prefix string
	items  []string
	// hasOrder reports that text ends with ORDER BY, and filter is a condition for the enclosing query.
	hasOrder bool
	filter   string
}

func (q *shapeSelect) addItem(value string) string {
	name := fmt.Sprintf("x%d", len(q.items))
	q.items = append(q.items, value+" AS "+name)
	return name
}

func (q *shapeSelect) addColumn(value string, values *domain, isKey bool) string {
	name := q.addItem(value)
	q.columns = append(q.columns, shapeColumn{name: name, domain: values})
	if isKey {
		q.keys = append(q.keys, name)
	}
	return name
}

func (q *shapeSelect) String() string {
	return "SELECT " + q.prefix + strings.Join(q.items, ", ") + " FROM " + q.text
}

func (s *shapeSource) pickColumns(r *shapeRelation, count int) (columns []shapeColumn) {
	if len(r.references) > 0 && s.decide(35) {
		columns = append(columns, pick(s.source, r.references...))
	} else if s.decide(45) {
		columns = append(columns, r.columns[0])
	}
	// A column of the last relation tests what the planner knows about the order within the matches of a row.
	if last := r.columns[len(r.columns)-1]; len(columns) == 1 && count > 1 && columns[0] != last && s.decide(50) {
		columns = append(columns, last)
	}
	for _, index := range s.random.Perm(len(r.columns)) {
		if len(columns) < count && !slices.Contains(columns, r.columns[index]) {
			columns = append(columns, r.columns[index])
		}
	}
	return columns
}

func (s *shapeSource) generateSortKeys(columns []shapeColumn) (keys []string) {
	for _, c := range columns {
		keys = append(keys, c.name+pick(s.source, "", "", "", " DESC", " DESC", " NULLS FIRST"))
	}
	return keys
}

func (s *shapeSource) generateTotalOrder(r *shapeRelation) string {
	var keys []string
	if s.decide(60) {
		keys = s.generateSortKeys(s.pickColumns(r, pick(s.source, 1, 1, 2)))
	}
	direction := pick(s.source, "", "", " DESC")
	for _, key := range r.keys {
		keys = append(keys, key+direction)
	}
	return " ORDER BY " + strings.Join(keys, ", ")
}

// generateQuotient returns a division whose divisor is not 0 in any row of r, or "".
func (s *shapeSource) generateQuotient(r *shapeRelation) string {
	switch {
	case len(r.safeDivisors) > 0:
		return fmt.Sprintf(pick(s.source, "970 / %s", "970 / %s", "(SELECT 970 / %s)"), pick(s.source, r.safeDivisors...))
	case len(r.divisors) > 0:
		return fmt.Sprintf(pick(s.source,
			"CASE WHEN %[1]s > 0 THEN (SELECT 970 / %[1]s) END", "CASE WHEN %[1]s > 0 THEN (970 / %[1]s IN (SELECT id FROM %[2]s))::int END",
		), pick(s.source, r.divisors...), s.tablePrefix+productTable.name)
	}
	return ""
}

// generateAggregate returns an integer aggregate call.
func (s *shapeSource) generateAggregate(r *shapeRelation, isWindow bool) string {
	name := pick(s.source, r.columns...).name
	switch choice := s.random.IntN(10); {
	case len(r.tokens) > 0 && !isWindow && choice < 7:
		return "count(DISTINCT " + pick(s.source, r.tokens...) + ")"
	case len(r.safeDivisors) > 0 && choice < 6:
		return "max(" + s.generateQuotient(r) + ")"
	case len(r.divisors) > 0 && choice < 1:
		return fmt.Sprintf(pick(s.source, "max(970 / %[1]s)", "max((SELECT 970 / %[1]s))")+" FILTER (WHERE %[1]s > 0)", pick(s.source, r.divisors...))
	case choice < 2 && !isWindow:
		return "count(DISTINCT " + name + ")"
	}
	return pick(s.source, "count(*)", "count("+name+")", "min("+name+")", "max("+name+")", "sum("+name+")")
}

// generateSelect returns a query on from, whose text includes its WHERE clause.
func (s *shapeSource) generateSelect(from *shapeRelation, kind selectKind) *shapeSelect {
	q := &shapeSelect{shapeRelation: shapeRelation{text: from.text, rowCount: from.rowCount}}
	switch kind {
	case distinctSelect:
		q.prefix = "DISTINCT "
		for _, c := range s.pickColumns(from, pick(s.source, 1, 2, 2)) {
			q.addColumn(c.name, c.domain, true)
		}
	case groupedSelect, groupingSetsSelect:
		s.addGrouping(q, from, kind == groupingSetsSelect)
	case exceptSelect:
		// The filter tells the values of the left operand from the equal ones of the right.
		left, right := pick(s.source, from.columns...), s.generateFrom(0)
		q.text = fmt.Sprintf("(SELECT round(%s, 1) AS value FROM %s %s SELECT round(%s, 2) FROM %s) operation WHERE value::text LIKE '%%.0'",
			left.name, from.text, pick(s.source, "EXCEPT", "EXCEPT ALL"), pick(s.source, right.columns...).name, right.text)
		q.addColumn("value::int", left.domain, true)
	default:
		s.addRowColumns(q, from, kind)
	}
	return q
}

func (s *shapeSource) addGrouping(q *shapeSelect, from *shapeRelation, hasSets bool) {
	var names []string
	groupCount := 1.0
	for _, c := range s.pickColumns(from, pick(s.source, 1, 1, 2, 2, 3)) {
		q.addColumn(c.name, c.domain, true)
		names, groupCount = append(names, c.name), groupCount*float64(c.domain.size)
	}
	for range pick(s.source, 1, 1, 2) {
		q.addColumn(s.generateAggregate(from, false), categoryDomain, false)
	}
	q.rowCount = min(q.rowCount, groupCount)
	keys, key := strings.Join(names, ", "), pick(s.source, names...)
	if hasSets {
		q.addColumn("GROUPING("+keys+")", categoryDomain, true)
		q.addColumn(fmt.Sprintf(pick(s.source, "coalesce(%s, (SELECT min(id) FROM %s WHERE id / 2 > 0))", "(coalesce(%s, 0) IN (SELECT id FROM %s))::int"),
			key, s.tablePrefix+productTable.name), categoryDomain, false)
		keys = fmt.Sprintf(pick(s.source, "ROLLUP (%s)", "ROLLUP (%s)", "CUBE (%s)", "GROUPING SETS (%s)"), keys)
		q.rowCount *= 2
	}
	q.text += " GROUP BY " + keys
	if s.decide(15) {
		q.text += " HAVING " + pick(s.source, "count(*) > 1", key+" > 2", "coalesce("+key+", 0) % 2 = 0")
	}
}

// addRowColumns completes a query that returns rows of from.
func (s *shapeSource) addRowColumns(q *shapeSelect, from *shapeRelation, kind selectKind) {
	columnPercent := pick(s.source, 10, 60)
	for _, c := range from.columns {
		if slices.Contains(from.keys, c.name) {
			q.addColumn(c.name, c.domain, true)
		} else if s.decide(columnPercent) {
			q.addColumn(s.wrapColumnInExpression(c.name), c.domain, false)
		}
	}
	for _, token := range from.tokens {
		q.tokens = append(q.tokens, q.addItem(token))
	}
	if len(from.prices) > 0 && s.decide(5) {
		q.addColumn("(WITH w AS (SELECT "+pick(s.source, from.prices...)+"::text AS value LIMIT 1) SELECT length(a.value || b.value) FROM w a, w b)", categoryDomain, false)
	}
	if inner := s.generateCorrelatedFrom(from, 0); inner != nil && s.decide(10) {
		q.addColumn("(SELECT "+s.generateAggregate(inner, false)+" FROM "+inner.text+")", categoryDomain, false)
	}
	switch first := s.pickColumns(from, 1); kind {
	case pageSelect:
		count := pick(s.source, 1, 1, 3, 20, 20, 100)
		q.text += fmt.Sprintf("%s LIMIT %d%s", s.generateTotalOrder(from), count, pick(s.source, "", "", "", " OFFSET 2"))
		q.rowCount, q.hasOrder = min(q.rowCount, float64(count)), true
	case distinctOnSelect:
		q.prefix, q.hasOrder = "DISTINCT ON ("+first[0].name+") ", true
		q.text += strings.Replace(s.generateTotalOrder(from), "BY", "BY "+s.generateSortKeys(first)[0]+",", 1)
	case windowSelect:
		s.addWindow(q, from)
	}
}

func (s *shapeSource) addWindow(q *shapeSelect, from *shapeRelation) {
	partition := pick(s.source, from.columns...)
	if len(from.references) > 0 && s.decide(70) {
		partition = pick(s.source, from.references...)
	}
	// An order without the keys of later relations leaves those unread. It gives tied rows the same values of all columns.
	if s.decide(50) {
		first := from.columns[0]
		*q = shapeSelect{shapeRelation: shapeRelation{text: from.text, rowCount: from.rowCount}}
		q.addColumn(first.name, first.domain, true)
		q.addColumn(partition.name, partition.domain, true)
		from = &shapeRelation{columns: []shapeColumn{first, partition}, keys: []string{first.name}}
	}
	window := " OVER (PARTITION BY " + partition.name + s.generateTotalOrder(from) + ")"
	if s.decide(35) {
		q.addColumn(pick(s.source, "rank()", s.generateAggregate(from, true))+window, categoryDomain, false)
		return
	}
	q.filter = q.addColumn("row_number()"+window, categoryDomain, true) + pick(s.source, " <= 3", " = 1", " < 3", " > 1")
}

// wrapSelect returns q as an item of a FROM clause.
func (s *shapeSource) wrapSelect(q *shapeSelect) *shapeRelation {
	alias, text := s.newAlias(), q.String()
	if q.filter != "" {
		text = "SELECT * FROM (" + text + ") ranked WHERE " + q.filter
	}
	result := &shapeRelation{text: "(" + text + ") " + alias, rowCount: q.rowCount}
	for _, c := range q.columns {
		result.columns = append(result.columns, shapeColumn{name: alias + "." + c.name, domain: c.domain})
	}
	for _, key := range q.keys {
		result.keys = append(result.keys, alias+"."+key)
	}
	for _, token := range q.tokens {
		result.tokens = append(result.tokens, alias+"."+token)
	}
	return result
}

// generateSubquery returns an uncorrelated subquery.
func (s *shapeSource) generateSubquery(depth int) *shapeRelation {
	kind := pick(s.source, plainSelect, plainSelect, pageSelect, pageSelect, pageSelect, pageSelect, distinctSelect, distinctOnSelect,
		groupedSelect, groupedSelect, groupingSetsSelect, windowSelect, windowSelect, windowSelect, exceptSelect)
	q := s.generateSelect(s.generateFrom(depth), kind)
	if kind != plainSelect || s.decide(70) {
		return s.wrapSelect(q)
	}
	// Only a WITH query is certain to run once in PostgreSQL.
	q.tokens = append(q.tokens, q.addItem(pick(s.source, "gen_random_uuid()", "unnest(ARRAY[gen_random_uuid()])",
		"(SELECT gen_random_uuid() WHERE coalesce("+strings.TrimSuffix(q.items[0], " AS x0")+", 0) >= 0)")))
	definition := q.String()
	result := s.wrapSelect(q)
	result.text = strings.Replace(result.text, definition, "WITH w AS ("+definition+") SELECT * FROM w", 1)
	return result
}

// generateQuery returns a whole query, and the rules for its result.
func (s *shapeSource) generateQuery() (string, expectation) {
	s.aliasCount, s.maxRowCount = 0, pick(s.source, 30.0, 100, 100, 400)
	depth := pick(s.source, 1, 1, 1, 2)
	if s.decide(3) {
		s.maxRowCount, depth = float64(2*orderDomain.size), 0
	}
	from := s.generateFrom(depth)
	if s.isReport() && s.decide(35) {
		from = s.wrapSelect(s.generateSelect(from, pick(s.source, windowSelect, windowSelect, groupedSelect)))
	}
	kind := pick(s.source, plainSelect, plainSelect, pageSelect, pageSelect, distinctSelect, distinctOnSelect, groupedSelect, groupedSelect, groupingSetsSelect)
	if len(from.tokens) > 0 {
		kind = groupedSelect
	}
	q := s.generateSelect(from, kind)
	if kind == plainSelect || kind == pageSelect {
		if quotient := s.generateQuotient(from); quotient != "" && (len(from.safeDivisors) > 0 || s.decide(10)) {
			q.addColumn(quotient, categoryDomain, false)
		}
	}
	if q.hasOrder {
		return q.String(), expectation{orderedColumnCount: totalOrder}
	}
	// The comparison needs the sort keys first.
	keys := s.pickColumns(&q.shapeRelation, pick(s.source, 1, 2, 3))
	for index, key := range keys {
		position := slices.IndexFunc(q.items, func(item string) bool { return strings.HasSuffix(item, " AS "+key.name) })
		q.items[index], q.items[position] = q.items[position], q.items[index]
	}
	return q.String() + " ORDER BY " + strings.Join(s.generateSortKeys(keys), ", "), expectation{orderedColumnCount: len(keys)}
}

// generateSpillingQuery returns a sort or a grouping of groups that are too wide for a budget of 4 MB.
// Which of the groups it keeps may depend on the plan, so only a column that does not is returned. candidates is empty,
// or a query for the values that the column may have.
func (s *shapeSource) generateSpillingQuery() (sql, candidates string) {
	table := s.tablePrefix + orderTable.name
	groups := fmt.Sprintf("SELECT id / 2 AS pair, id + 0 AS id, min(created) AS created, max(repeat('x', %d) || status) AS padding FROM %s GROUP BY 1, 2",
		170+s.random.IntN(100), table)
	column := "pair"
	switch choice := s.random.IntN(20); {
	case choice < 7:
		groups = "SELECT DISTINCT ON (pair) * FROM (" + groups + ") groups ORDER BY pair"
	case choice < 8:
		groups = "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY pair) AS number FROM (" + groups + ") groups) ranked WHERE number + 0 = 1"
	case choice < 18:
		groups += fmt.Sprint(" LIMIT ", orderDomain.size*(60+s.random.IntN(35))/100)
		column, candidates = "id", "SELECT id FROM "+table
	}
	if s.decide(25) {
		return fmt.Sprintf("SELECT %[1]s FROM (%[2]s) kept GROUP BY %[1]s, id, padding", column, groups), candidates
	}
	return fmt.Sprintf("SELECT %s FROM (%s) kept ORDER BY created, id, padding", column, groups), candidates
}
