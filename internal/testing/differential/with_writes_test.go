package differential

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
)

// runWithWrites compares statements whose parts change the same few rows of a parent and a child table.
// Their foreign key has no action, since PostgreSQL can report a row that a later action would remove (docs/sql.md).
func runWithWrites(t *testing.T, both servers) {
	c, s := newComparer(t, both), newSource(*seedFlag, 0)
	for _, sql := range []string{
		"CREATE TABLE part_parents (id int PRIMARY KEY, value int, code int UNIQUE)", "CREATE INDEX ON part_parents (value)",
		"CREATE TABLE part_children (id int PRIMARY KEY, value int, code int REFERENCES part_parents (code))",
	} {
		c.prepareState(sql, c.ordex, c.postgres)
	}
	successCount := 0
	for number := 0; number < *statementCountFlag && len(c.differences) == 0; number++ {
		s.startStatement()
		write := s.finishStatement(generateWithWrites(s))
		c.history = append(c.history, inlineParameters(write)+";")
		actual := c.executeOn(c.ordex, write)
		if actual.getCode() == pgerrcode.FeatureNotSupported && strings.Contains(actual.failure.Message, "has removed") {
			continue
		}
		expected := c.executeOn(c.postgres, write)
		// A statement can have several violations.
		if problem := (expectation{}).findDifference(actual, expected); problem != "" && (!isViolation(actual) || !isViolation(expected)) {
			c.addDifference(write, problem, actual, expected)
		}
		if expected.failure == nil {
			successCount++
		}
		c.runScriptLine("TABLE part_parents UNION ALL SELECT -id, value, code FROM part_children UNION ALL SELECT id, value, 0 FROM part_parents WHERE value >= 0"+
			" /* "+inlineParameters(write)+" */", simpleProtocol)
	}
	require.True(t, len(c.differences) > 0 || successCount > *statementCountFlag/4, "only %d statements succeeded", successCount)
}

func isViolation(result *outcome) bool {
	return pgerrcode.IsIntegrityConstraintViolation(result.getCode()) || result.getCode() == pgerrcode.CardinalityViolation
}

// generateWithWrites returns a statement whose parts run in a known order in PostgreSQL: a part first counts all rows of its input.
func generateWithWrites(s *source) string {
	parts := []string{generateWritePart(s, "0")}
	for index := range 1 + s.random.IntN(3) {
		offset := pick(s, "0", fmt.Sprintf("(SELECT count(*)::int FROM part%d)", index))
		parts[index] = fmt.Sprintf("part%d AS (%s)", index, parts[index])
		parts = append(parts, generateWritePart(s, offset))
	}
	last := len(parts) - 1
	return "WITH " + strings.Join(parts[:last], ", ") + " " + parts[last]
}

func generateWritePart(s *source, offset string) string {
	table, first := pick(s, "part_parents", "part_parents", "part_children"), s.formatUntyped(fmt.Sprint(s.random.IntN(24)))+"::int + "+offset
	condition := fmt.Sprintf(" WHERE %s >= 0 AND id - (%s) BETWEEN 0 AND %d", offset, first, s.random.IntN(6))
	switch s.random.IntN(4) {
	case 0:
		return "DELETE FROM " + table + condition + " RETURNING *"
	case 1:
		return fmt.Sprintf("UPDATE %s SET value = (value * 3 + %d) %% 1000%s RETURNING *", table, s.random.IntN(9), condition)
	}
	return fmt.Sprintf("INSERT INTO %s AS target SELECT n, 1, %s FROM generate_series(0, %d) step, LATERAL (SELECT step + %s AS n) keys WHERE %s >= 0 %s RETURNING *",
		table, pick(s, "n", "n", "NULL"), s.random.IntN(3), first, offset,
		pick(s, "", "ON CONFLICT DO NOTHING", "ON CONFLICT DO NOTHING", "ON CONFLICT (id) DO UPDATE SET value = target.value + 1"))
}

// runDerivedTables copies a random table with each kind of statement, and compares the copies.
func (r *randomRun) runDerivedTables() {
	r.runWrite(statement{sql: "COMMIT"}, "")
	source := pick(r.source, r.tables...)
	r.statement = statement{protocol: simpleProtocol}
	relation := r.newTableRelation(source)
	rows := relation.text + " WHERE " + r.generateIndexCondition(relation, nil) + " OR " + relation.columns[0].name + " % 2 = 0"
	if r.executeOn(r.postgres, statement{sql: "SELECT FROM " + rows}).failure != nil {
		return
	}
	for _, template := range []string{
		"CREATE TABLE §_copy AS SELECT * FROM ¶", "TABLE §_copy",
		"CREATE MATERIALIZED VIEW §_view AS SELECT * FROM ¶", "CREATE INDEX ON §_view (c1, id)", "TABLE §_view",
		"CREATE TABLE §_like (LIKE § INCLUDING ALL)", "WITH moved AS (DELETE FROM § WHERE id % 3 = 0 RETURNING *) INSERT INTO §_like TABLE moved",
		"INSERT INTO §_like TABLE §_copy ON CONFLICT DO NOTHING", "TABLE §_like",
		"SELECT indexrelid::regclass::text, indisunique, indisprimary, indkey::text, indpred IS NULL FROM pg_index WHERE indrelid = '§_like'::regclass",
		"REFRESH MATERIALIZED VIEW §_view", "SELECT c1, id FROM §_view WHERE c1 IS NOT NULL",
		"DROP MATERIALIZED VIEW §_view", "DROP TABLE §_copy, §_like",
	} {
		r.runWrite(statement{sql: strings.NewReplacer("§", source.name, "¶", rows).Replace(template), protocol: protocol(r.random.IntN(int(protocolCount)))}, "")
	}
}
