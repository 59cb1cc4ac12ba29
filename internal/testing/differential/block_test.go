package differential

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runBlocks compares random DO blocks by their outcome, the trace of their control flow, and the table that they change.
func runBlocks(t *testing.T, both servers) {
	c, s := newComparer(t, both), &blockSource{source: newSource(*seedFlag, 0)}
	c.prepareState(`CREATE TABLE block_rows (id int PRIMARY KEY, amount int CHECK (amount < 40), parent int REFERENCES block_rows ON DELETE SET NULL)`, c.ordex, c.postgres)
	c.prepareState("CREATE TABLE block_traces (number int PRIMARY KEY, line text)", c.ordex, c.postgres)
	for number := 0; number < *blockCountFlag && len(c.differences) == 0; number++ {
		block := fmt.Sprintf("DO $$ DECLARE a int := 1; b int := 2; trace text := ''; r record; BEGIN BEGIN %s EXCEPTION WHEN OTHERS THEN trace := trace || SQLSTATE; END; "+
			"INSERT INTO block_traces VALUES (%d, concat(trace, ' ', a, ' ', b)); END $$", s.generateStatements(3, nil), number)
		c.history = append(c.history, block+";")
		c.runScriptLine(block, protocol(number)%protocolCount)
		c.runScriptLine(fmt.Sprintf("SELECT line FROM block_traces WHERE number = %d /* %s */", number, block), simpleProtocol)
		c.runScriptLine("SELECT * FROM block_rows", simpleProtocol)
	}
	require.NotEmpty(t, c.executeOn(c.postgres, statement{sql: "SELECT FROM block_traces WHERE line LIKE '%23505%'"}).rows, "no handler caught a unique violation")
}

type blockSource struct{ *source }

func (s *blockSource) generateInteger() string {
	return pick(s.source, "a", "b", "a + 1", "(a * 3 + b) % 11", "12 / (b % 5)", "nullif(a, b)", fmt.Sprint(s.random.IntN(12)), fmt.Sprint(s.random.IntN(12)),
		"(SELECT count(*) FROM block_rows WHERE id > a)", "(SELECT max(amount) FROM block_rows)")
}

func (s *blockSource) generateTest() string {
	return pick(s.source, "found", "NOT found", "EXISTS (SELECT FROM block_rows WHERE id = b)", s.generateInteger()+" < "+s.generateInteger(), "a % 2 = 0")
}

// generateStatements takes the labels of the enclosing loops.
func (s *blockSource) generateStatements(depth int, labels []string) string {
	var statements []string
	for range 1 + s.random.IntN(4) {
		if depth > 0 && s.decide(50) {
			statements = append(statements, s.generateCompound(depth-1, labels))
		} else {
			statements = append(statements, s.generateSimple(labels))
		}
		statements = append(statements, "trace := concat(trace, ' ', a, found);")
	}
	return strings.Join(statements, " ")
}

func (s *blockSource) generateCompound(depth int, labels []string) string {
	switch s.random.IntN(4) {
	case 0:
		return fmt.Sprintf("IF %s THEN %s ELSIF %s THEN %s ELSE %s END IF;",
			s.generateTest(), s.generateStatements(depth, labels), s.generateTest(), s.generateSimple(labels), s.generateSimple(labels))
	case 1:
		label := fmt.Sprint("loop", depth)
		header := pick(s.source, "FOR a IN 1..3", "FOR b IN REVERSE a % 5..0 BY 2", "FOREACH b IN ARRAY ARRAY[a, 7]",
			"FOR a, b IN SELECT id, amount FROM block_rows WHERE id >= b ORDER BY id LIMIT 3",
			"FOR r IN EXECUTE 'SELECT id FROM block_rows WHERE id < $1 ORDER BY id LIMIT 2' USING a")
		return fmt.Sprintf("<<%s>> %s LOOP %s END LOOP;", label, header, s.generateStatements(depth, append(labels, label)))
	}
	return fmt.Sprintf("%s BEGIN %s EXCEPTION WHEN %s THEN %s %s WHEN OTHERS THEN trace := trace || SQLSTATE; END;",
		pick(s.source, "", "DECLARE a int := b;"), s.generateStatements(depth, labels),
		pick(s.source, "unique_violation", "integrity_constraint_violation", "division_by_zero OR no_data_found"), s.generateSimple(labels), pick(s.source, "", "", "RAISE;"))
}

func (s *blockSource) generateSimple(labels []string) string {
	first, second := s.generateInteger(), s.generateInteger()
	if len(labels) > 0 && s.decide(15) {
		return fmt.Sprintf("%s %s WHEN %s;", pick(s.source, "EXIT", "CONTINUE"), pick(s.source, labels...), s.generateTest())
	}
	if s.decide(15) {
		from := pick(s.source, sqlTypes...)
		to := pick(s.source, findTypes(pick(s.source, from.family, "text", "bool"))...)
		return fmt.Sprintf("DECLARE x %s := %s; y %s; BEGIN y := x; trace := concat(trace, y); EXCEPTION WHEN data_exception THEN trace := trace || '!'; END;",
			from.name, quoteLiteral(s.pickValue(from, 50, 5)), to.name)
	}
	return pick(s.source,
		"a := "+first+";", "b := "+first+";", "GET DIAGNOSTICS b = ROW_COUNT;", "PERFORM FROM block_rows WHERE id > a;",
		"b := "+first+"; INSERT INTO block_rows (id, amount) VALUES (b, "+second+");",
		"INSERT INTO block_rows (id, amount, parent) VALUES (b, a, a) ON CONFLICT DO NOTHING RETURNING id INTO a;",
		"UPDATE block_rows SET amount = amount + b WHERE id <= a;", "EXECUTE 'DELETE FROM block_rows WHERE id = $1' USING "+first+";",
		"SELECT id, amount INTO "+pick(s.source, "", "", "STRICT ")+"r FROM block_rows WHERE id >= a ORDER BY id; a := coalesce(r.id, 0);",
		"EXECUTE format('INSERT INTO %I (id) VALUES (%L)', 'block_rows', "+first+");",
		"CREATE TABLE IF NOT EXISTS block_scratch (id int); INSERT INTO block_scratch VALUES (a); a := count(*) FROM block_scratch;", "DROP TABLE IF EXISTS block_scratch;")
}
