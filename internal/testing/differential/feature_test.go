package differential

import (
	"fmt"
	"strings"
)

// generateSharedRelation returns a join of two uses of one WITH query. If its LIMIT has no order, the servers
// may pick other rows, but on each both uses must have the same.
func (s *schemaSource) generateSharedRelation() *relation {
	inner, result := s.newTableRelation(pick(s.source, s.tables...)), &relation{alias: s.newAlias()}
	definition := fmt.Sprintf("SELECT * FROM %s WHERE %s", inner.text, s.generateIndexCondition(inner, nil))
	pickColumn := func(alias string) column {
		c := pick(s.source, inner.columns...)
		return column{name: alias + strings.TrimPrefix(c.name, inner.alias), dataType: c.dataType}
	}
	first, second, count := pickColumn("a"), pickColumn("b"), findTypes("int8")[0]
	var items string
	if s.decide(50) {
		definition += s.generateLimit()
		items = fmt.Sprintf("count(%s IS NULL) AS %s, count(%s IS NULL) AS %s", first.name, result.addColumn(count, true), second.name, result.addColumn(count, false))
	} else {
		if s.decide(50) {
			definition += " ORDER BY " + s.generateTotalOrder(inner) + s.generateLimit()
		}
		items = fmt.Sprintf("id AS %s, %s AS %s, %s AS %s", result.addColumn(inner.columns[0].dataType, true),
			first.name, result.addColumn(first.dataType, false), second.name, result.addColumn(second.dataType, false))
	}
	result.text = fmt.Sprintf("(WITH w AS %s(%s) SELECT %s FROM w a JOIN w b USING (id)) %s",
		pick(s.source, "", "MATERIALIZED "), definition, items, result.alias)
	return result
}

// generateGuardedCondition returns a condition with a division by zero that must not be reached.
func (s *schemaSource) generateGuardedCondition(scope []column) string {
	c, inner := pick(s.source, scope...), s.newTableRelation(pick(s.source, s.tables...))
	return fmt.Sprintf(pick(s.source,
		"CASE WHEN %[1]s IS NULL THEN false ELSE (SELECT count(*) / (%[1]s IS NOT NULL)::int FROM %[2]s WHERE %[3]s < 9) > 3 END",
		"coalesce((%[1]s IS NULL)::int, (SELECT 1 / (count(*) - count(%[3]s)) FROM %[2]s)) = 0",
		"CASE WHEN %[1]s IS NULL THEN true ELSE EXISTS (SELECT FROM %[2]s WHERE %[3]s / (%[1]s IS NOT NULL)::int = 7) END",
		"(%[1]s IS NULL)::int IN (WITH w AS MATERIALIZED (SELECT %[3]s %% 3 AS n FROM %[2]s WHERE %[3]s %% 3 > 0) SELECT n - 1 FROM w WHERE 2 / n > 1)",
	), c.name, inner.text, inner.columns[0].name)
}

// generateOptionalCondition returns a condition that the values of an execution switch on and off.
func (s *schemaSource) generateOptionalCondition(c column) string {
	value := s.formatTyped([]string{"0", "1", nullText}[s.values.IntN(3)], findTypes("int4")[0])
	switch s.random.IntN(4) {
	case 0:
		return fmt.Sprintf("(%s %s OR %s)", value, pick(s.source, "= 0", "IS NULL"), s.generateColumnCondition(c, nil))
	case 1:
		return fmt.Sprintf("CASE %s WHEN 0 THEN %s WHEN 1 THEN true END", value, s.generateColumnCondition(c, nil))
	case 2:
		return fmt.Sprintf("%[1]s %[2]s CASE WHEN %[3]s = 1 THEN %[1]s END", c.name, s.pickOperator(), value)
	}
	return fmt.Sprintf("(%[4]s IS NOT NULL AND %[1]s %[2]s coalesce(%[3]s, %[1]s))", c.name, s.pickOperator(), s.formatUntyped(s.pickValue(c.dataType, 0, 50)), value)
}

// generateNestedSubquery returns a scalar subquery whose aggregate reads the outermost query only through a further subquery.
func (s *schemaSource) generateNestedSubquery(scope []column, isOuterAggregate bool) string {
	inner := s.newTableRelation(pick(s.source, s.tables...))
	argument := fmt.Sprintf("(SELECT min(%s) FROM %s WHERE %s IS NOT NULL AND %s", inner.columns[0].name, inner.text,
		pick(s.source, scope...).name, s.generateIndexCondition(inner, scope))
	if isOuterAggregate {
		return "(SELECT count(" + argument + ")))"
	}
	return fmt.Sprintf("(SELECT count(%s AND %s > n)) FROM generate_series(1, 30, 10) n)", argument, inner.columns[0].name)
}

// generateStoredExpression returns a statement that adds a CHECK constraint or a column with a DEFAULT to t.
// The catalog keeps both as text, so their parentheses must survive.
func (s *schemaSource) generateStoredExpression(t *table) string {
	s.protocol = simpleProtocol
	if s.decide(50) {
		condition := s.generateBooleanTree(2, func() string { return s.generateColumnCondition(t.columns[0], nil) })
		return fmt.Sprintf("ALTER TABLE %s ADD CHECK (id <= %d OR id %% 7 > 0 OR (%s))", t.name, t.lastID, condition)
	}
	added := column{name: fmt.Sprintf("c%d", len(t.columns)), dataType: findTypes("bool")[0]}
	t.columns = append(t.columns, added)
	value := s.generateBooleanTree(3, func() string {
		return pick(s.source, "true", "false", "NULL::bool", "2 - (1 - 1) = 2", "-(1 + 1) * 2 < -3")
	})
	return fmt.Sprintf("ALTER TABLE %s ADD COLUMN %s bool DEFAULT (%s); UPDATE %[1]s SET %[2]s = DEFAULT", t.name, added.name, value)
}

func (s *schemaSource) generateBooleanTree(depth int, generateLeaf func() string) string {
	if depth == 0 {
		return generateLeaf()
	}
	return fmt.Sprintf(pick(s.source,
		"(%s) OR (%s)", "(%s) AND (%s)", "(%s) = (%s)", "(%s) IS NOT DISTINCT FROM (%s)", "(NOT (%s)) < (%s)", "((%s) OR (%s)) IS NULL",
		"(%s) IN (false, (%s))", "(%s) BETWEEN (%s) AND true", "((%s) AND (%s))::int = 1",
	), s.generateBooleanTree(depth-1, generateLeaf), s.generateBooleanTree(depth-1, generateLeaf))
}
