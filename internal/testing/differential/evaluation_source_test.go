package differential

import (
	"fmt"
	"strings"
)

// equalValueType is a type with values that are equal but not identical.
type equalValueType struct {
	name string
	// columnTypes has the type of the column x in each table.
	columnTypes [evaluationTableCount]string
	values      []string
}

const (
	evaluationTableCount = 3
	evaluationRowCount   = 20
)

var equalValueTypes = []equalValueType{
	{"numeric", [...]string{"numeric", "numeric", "numeric"}, splitValues("1|1.0|1.00|0|0.0|2.5|2.50")},
	{"float8", [...]string{"float8", "float8", "float8"}, splitValues("0|-0|0|-0|1.5|NaN")},
	{"interval", [...]string{"interval", "interval", "interval"}, splitValues("1 day|24 hours|1 mon|30 days|720 hours|0|1 day -24 hours")},
	{"bpchar", [...]string{"char(2)", "char(3)", "char(4)"}, splitValues("a|a |a   |b|b |ab")},
	{"jsonb", [...]string{"jsonb", "jsonb", "jsonb"}, splitValues(`1|1.0|{"a": 1}|{"a": 1.00}|[0]|[0.0]`)},
	{"numeric[]", [...]string{"numeric[]", "numeric[]", "numeric[]"}, splitValues("{1}|{1.0}|{1.00}|{0,2.5}|{0.0,2.50}|{}")},
}

// evaluationSource generates queries whose results, errors and side effects do not depend on the plan.
// Each relation has a unique id, a value x of valueType, and a divisor d that can be 0.
// No result shows which of several equal values represents a group.
type evaluationSource struct {
	*source
	valueType   equalValueType
	tablePrefix string
	aliasCount  int
}

// evaluationRelation is an item of a FROM clause. Its IDs are below idBound.
type evaluationRelation struct {
	text, alias string
	idBound     int64
}

// fill replaces each @ in template by the relation's alias.
func (r evaluationRelation) fill(template string) string {
	return strings.ReplaceAll(template, "@", r.alias)
}

func (s *evaluationSource) newRelation(text string, idBound int64) evaluationRelation {
	s.aliasCount++
	alias := fmt.Sprint("r", s.aliasCount)
	return evaluationRelation{text + " " + alias, alias, idBound}
}

func (s *evaluationSource) pickTable() evaluationRelation {
	return s.newRelation(fmt.Sprint(s.tablePrefix, s.random.IntN(evaluationTableCount)), evaluationRowCount+1)
}

func (s *evaluationSource) generateConstant() string {
	return s.formatUntyped(s.valueType.values[s.values.IntN(len(s.valueType.values))]) + "::" + s.valueType.name
}

// generateLength returns an integer that differs between equal values.
func (s *evaluationSource) generateLength(value string) string {
	return fmt.Sprintf(pick(s.source, "length(concat(%s))", "length(concat(%s))", "length((%s)::text)"), value)
}

// generateValue returns an expression of valueType.
func (s *evaluationSource) generateValue(r evaluationRelation) string {
	switch s.random.IntN(14) {
	case 0:
		return r.fill("coalesce(@.x, " + s.generateConstant() + ")")
	case 1:
		return r.fill("CASE WHEN @.d > 1 THEN " + s.generateConstant() + " ELSE " + s.generateConstant() + " END")
	case 2:
		return r.fill(pick(s.source, "nullif", "greatest", "least") + "(@.x, " + s.generateConstant() + ")")
	case 3:
		inner := s.pickTable()
		return inner.fill("(SELECT @.x FROM " + inner.text + " WHERE @.x = " + r.alias + ".x ORDER BY @.id" + pick(s.source, "", " DESC") + " LIMIT 1)")
	case 4:
		return r.fill("(SELECT @.x" + pick(s.source, "", " LIMIT 1", " WHERE random() < 2") + ")")
	case 5:
		return r.fill(pick(s.source, "(WITH w AS (SELECT @.x AS v LIMIT 1) SELECT a.v FROM w a, w b)",
			"(WITH RECURSIVE w (n, v) AS (SELECT 1, @.x UNION ALL SELECT n + 1, v FROM w WHERE n < 2) SELECT v FROM w WHERE n = 2)"))
	}
	return r.alias + ".x"
}

// generateInteger returns an integer expression that never fails, although a part of it would for some rows.
func (s *evaluationSource) generateInteger(r evaluationRelation) string {
	switch s.random.IntN(9) {
	case 0, 1:
		return "(" + s.generateLength(s.generateValue(r)) + " % 4)"
	case 2:
		return r.fill("CASE WHEN @.d <> 0 THEN " + s.generateQuotient(r) + " ELSE 0 END")
	case 3:
		return r.fill("coalesce(CASE WHEN @.d = 0 THEN 1 END, " + s.generateQuotient(r) + ")")
	case 4:
		inner := s.pickTable()
		return inner.fill(fmt.Sprintf("(SELECT count(*)::int %% 4 FROM %s WHERE @.x = %s.x AND %s %s %s)",
			inner.text, r.alias, s.generateLength("@.x"), pick(s.source, "=", "<>", "<"), s.generateLength(r.alias+".x")))
	case 5:
		return r.fill("(@.d + (random() * 0)::int)")
	}
	return r.alias + ".d"
}

// generateQuotient returns an expression that fails exactly if d is 0.
func (s *evaluationSource) generateQuotient(r evaluationRelation) string {
	return r.fill(pick(s.source, "3 / @.d", "3 / @.d", "(SELECT 3 / @.d)", "(SELECT max(3 / (n * @.d)) FROM generate_series(1, 2) n)",
		"(3 / @.d IN (SELECT id FROM "+s.tablePrefix+"0))::int"))
}

func (s *evaluationSource) generateCondition(r evaluationRelation) string {
	switch s.random.IntN(9) {
	case 0, 1:
		return r.fill("@.x " + pick(s.source, "=", "=", "=", "<>", ">=", "<=", "IS NOT DISTINCT FROM") + " " + s.generateConstant())
	case 2:
		return r.fill("@.x IN (" + s.generateConstant() + ", " + s.generateConstant() + ", " + s.generateConstant() + ")")
	case 3:
		return r.fill("concat(@.x) " + pick(s.source, "=", "<>", "<>") + " concat(" + s.generateConstant() + ")")
	case 4:
		inner := s.pickTable()
		return inner.fill(fmt.Sprintf("%sEXISTS (SELECT 1 FROM %s WHERE @.x = %[3]s.x AND concat(@.x) %[4]s concat(%[3]s.x) AND @.d > 1)",
			pick(s.source, "", "", "NOT "), inner.text, r.alias, pick(s.source, "=", "<>")))
	case 5:
		inner := s.pickTable()
		return fmt.Sprintf("%s.x IN (SELECT %s.x FROM %s WHERE %s)", r.alias, inner.alias, inner.text, s.generateCondition(inner))
	case 6:
		return "(" + s.generateCondition(r) + pick(s.source, " OR ", " OR ", " AND ") + s.generateCondition(r) + ")"
	}
	return s.generateInteger(r) + pick(s.source, " <> 0", " > 1", " < 3")
}

func (s *evaluationSource) generateWhere(r evaluationRelation) string {
	if s.decide(60) {
		return ""
	}
	return " WHERE " + s.generateCondition(r)
}

// generateGroupingSets returns a GROUP BY list of two keys in which no set occurs twice.
func (s *evaluationSource) generateGroupingSets(first, second string) string {
	return fmt.Sprintf(pick(s.source, "%s, %s", "ROLLUP (%s, %s)", "ROLLUP (%[2]s, %[1]s)", "CUBE (%s, %s)", "GROUPING SETS (%s, %s)", "%s, ROLLUP (%s)",
		"GROUPING SETS ((%s, %s), ())"), first, second)
}

func (s *evaluationSource) generateRelation(depth int) evaluationRelation {
	if depth == 0 {
		return s.pickTable()
	}
	r := s.generateRelation(depth - 1)
	wrap := func(idBound int64, id, x, d, rest string) evaluationRelation {
		return s.newRelation(r.fill(fmt.Sprintf("(SELECT %s AS id, %s AS x, %s AS d FROM %s)", id, x, d, rest)), idBound)
	}
	from := func() string { return r.text + s.generateWhere(r) }
	switch s.random.IntN(14) {
	case 0, 1, 2:
		right := s.generateRelation(s.random.IntN(min(depth, 2)))
		condition := right.fill(pick(s.source, "@.x = %[1]s.x AND @.d = %[1]s.d", "@.x = %[1]s.x AND @.id %% 3 = 0", "@.id = %[1]s.id", "@.x = %[1]s.x AND concat(@.x) < concat(%[1]s.x)"))
		join := fmt.Sprintf("%s %s %s ON %s", r.text, pick(s.source, "JOIN", "JOIN", "LEFT JOIN"), right.text, fmt.Sprintf(condition, r.alias))
		return wrap(r.idBound*right.idBound, fmt.Sprintf("@.id::bigint * %d + coalesce(%s.id, 0)", right.idBound, right.alias),
			s.generateValue(pick(s.source, r, right)), s.generateInteger(pick(s.source, r, right)), join+s.generateWhere(pick(s.source, r, right)))
	case 3:
		inner := s.pickTable()
		page := s.newRelation(inner.fill(fmt.Sprintf("LATERAL (SELECT @.x, %s AS d FROM %s WHERE @.x = %s.x ORDER BY @.id LIMIT 1)",
			s.generateLength(r.alias+".x"), inner.text, r.alias)), 0)
		return wrap(r.idBound, "@.id", page.alias+".x", page.alias+".d", r.text+pick(s.source, " JOIN ", " LEFT JOIN ")+page.text+" ON true"+s.generateWhere(page))
	case 4:
		value := pick(s.source, "@.x", "lag(@.x) OVER w", "first_value(@.x) OVER w", "last_value(@.x) OVER w")
		number := pick(s.source, "row_number()", "rank()", "sum(length(concat(@.x)))", "max(3 / @.d) FILTER (WHERE @.d <> 0)")
		// PostgreSQL moves any filter on a partition key below the window, so the key is never the output column itself.
		return wrap(r.idBound, "@.id", "coalesce("+value+", NULL)", "("+number+" OVER w % 4)::int", from()+" WINDOW w AS (PARTITION BY @.x ORDER BY @.id)")
	case 5:
		return s.newRelation(r.fill("(SELECT DISTINCT ON (@.x) @.id, coalesce(@.x, NULL) AS x, @.d FROM "+from()+" ORDER BY @.x, @.id"+pick(s.source, "", " DESC")+")"), r.idBound)
	case 6:
		number := pick(s.source, "@.d", "count(DISTINCT @.x)", "count(DISTINCT concat(@.x))", "sum(length(concat(@.x)))", "max(3 / @.d) FILTER (WHERE @.d <> 0)",
			"(@.x IS NULL)::int", "CASE WHEN @.d <> 0 THEN 3 / @.d END", "(SELECT count(*) FROM "+s.tablePrefix+"1 WHERE x = @.x)",
			"coalesce(@.d, (SELECT max(id) FROM "+s.tablePrefix+"1 WHERE id + 0 < 3))")
		rest := from() + " GROUP BY " + s.generateGroupingSets("@.x", "@.d")
		if s.decide(30) {
			rest += " HAVING " + pick(s.source, "count(*) > 1", "@.d IS NULL", "@.x IS NOT NULL", "@.x = "+quoteLiteral(s.valueType.values[0]), "coalesce(@.d, 1) > 0")
		}
		return wrap(4*r.idBound, "coalesce(min(@.id), 0)::bigint * 4 + GROUPING(@.x, @.d)", "nullif(max(concat(@.x)), '')::"+s.valueType.name, "(("+number+") % 4)::int", rest)
	case 7:
		right := s.pickTable()
		return wrap(r.idBound+right.idBound, "@.id", s.generateValue(r), "@.d",
			from()+fmt.Sprintf(" UNION ALL SELECT %[1]s.id + %[2]d, %[3]s, %[1]s.d FROM %[4]s", right.alias, r.idBound, s.generateValue(right), right.text))
	case 8:
		return wrap(r.idBound, "@.id", s.generateValue(r), s.generateInteger(r), from()+" ORDER BY "+pick(s.source, "", "@.x, ", "@.x DESC, ")+"@.id LIMIT "+pick(s.source, "3", "12", "12 OFFSET 2"))
	case 9:
		return s.newRelation("(WITH w AS "+pick(s.source, "", "MATERIALIZED ")+"(SELECT * FROM "+from()+") SELECT a.id, b.x, a.d FROM w a JOIN w b USING (id))", r.idBound)
	case 10:
		// d changes if the two uses of token evaluate it separately.
		token := pick(s.source, "gen_random_uuid()", "(SELECT gen_random_uuid() WHERE @.id >= 0)", "unnest(ARRAY[gen_random_uuid()])")
		return wrap(r.idBound, "id", "x", "d + (token::text <> concat(token))::int", "(SELECT @.*, "+token+" AS token FROM "+from()+") tokens")
	case 11:
		// The right operand has the rows whose x equals the constant, with the constant in place of x.
		return s.newRelation(r.fill(fmt.Sprintf("(SELECT * FROM %s %s SELECT @.id, %[3]s, @.d FROM %[1]s WHERE @.x = %[3]s)",
			r.text, pick(s.source, "EXCEPT", "EXCEPT ALL"), s.generateConstant())), r.idBound)
	case 12:
		// The two grouping keys have one source column.
		return wrap(4*r.idBound, "coalesce(min(id), 0)::bigint * 4 + GROUPING(d, copy)", "nullif(min(concat(x)), '')::"+s.valueType.name, pick(s.source, "d", "copy"),
			"(SELECT @.*, @.d AS copy FROM "+from()+") copies GROUP BY "+s.generateGroupingSets("d", "copy"))
	}
	return wrap(r.idBound, "@.id", s.generateValue(r), s.generateInteger(r), from())
}

// generateEffect returns an integer expression that may fail, or advance the sequence. Only the outermost query has one,
// since SQL does not say for which rows those of a subquery are evaluated.
func (s *evaluationSource) generateEffect(r evaluationRelation) string {
	call := "sign(nextval('" + s.tablePrefix + "calls'))::int"
	switch s.random.IntN(8) {
	case 0, 1:
		return s.generateQuotient(r)
	case 2:
		return call + " + " + call
	case 3:
		return r.fill(pick(s.source, "CASE WHEN @.d > 1 THEN "+call+" END", "coalesce(@.d, "+call+")", "CASE WHEN @.d > 1 THEN (SELECT @.d + "+call+") END"))
	case 4:
		return r.fill("(SELECT " + call + " WHERE @.d > 0)")
	}
	return s.generateInteger(r)
}

// generateQuery returns a query with a total order.
func (s *evaluationSource) generateQuery() string {
	s.aliasCount = 0
	r := s.generateRelation(pick(s.source, 0, 1, 1, 1, 2, 2, 3))
	from := " FROM " + r.text + s.generateWhere(r)
	if s.decide(25) {
		return r.fill(fmt.Sprintf("SELECT min(@.id), GROUPING(@.x, @.d), @.d, count(DISTINCT concat(@.x)), sum(%s)%s GROUP BY %s ORDER BY 1, 2",
			s.generateInteger(r), from, s.generateGroupingSets("@.x", "@.d")))
	}
	if s.decide(15) {
		return fmt.Sprintf("SELECT count(*), sum(%s) FILTER (WHERE %s)%s", s.generateEffect(r), s.generateCondition(r), from)
	}
	effect, limit := s.generateEffect(r), ""
	// PostgreSQL evaluates a call of a volatile function after the sort, but a division or a subquery before it, if its plan has a sort.
	if strings.Contains(effect, "nextval") && !strings.Contains(effect, "SELECT") && s.decide(40) {
		limit = pick(s.source, " LIMIT 1", " LIMIT 5", " LIMIT 3 OFFSET 2")
	}
	return r.fill(fmt.Sprintf("SELECT @.id, %s, %s, %s%s ORDER BY %s@.id%s",
		s.generateValue(r), s.generateValue(r), effect, from, pick(s.source, "", "@.x, ", "@.x DESC, ", "@.d, "), limit))
}

// generateUpdate returns a statement that often replaces values by equal ones, which rows and indexes must then show.
func (s *evaluationSource) generateUpdate() string {
	r := s.pickTable()
	if s.decide(30) {
		return r.fill(fmt.Sprintf("INSERT INTO %s VALUES (%d, %s, 1) ON CONFLICT (id) DO UPDATE SET x = excluded.x WHERE @.x = excluded.x RETURNING old.x, new.x",
			strings.Replace(r.text, " ", " AS ", 1), 1+s.random.IntN(evaluationRowCount), s.generateConstant()))
	}
	return r.fill(fmt.Sprintf("UPDATE %s SET x = coalesce(%s, @.x) WHERE @.id %% 3 = %d AND %s RETURNING @.id, @.x",
		r.text, pick(s.source, s.generateConstant, func() string { return s.generateValue(r) })(), s.random.IntN(3), s.generateCondition(r)))
}
