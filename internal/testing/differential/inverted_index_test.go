package differential

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// longWord exceeds the length up to which an inverted index keeps a term whole.
var longWord = strings.Repeat("long", 40)

// pickSkewedNumber returns small numbers far more often than large ones, so that the terms of a search differ in frequency.
func (s *source) pickSkewedNumber() int { return s.random.IntN(pick(s, 2, 2, 8, 300)) }

func (s *source) pickSkewedWord() string {
	return pick(s, "w", "w", "w", "w", "é", longWord) + fmt.Sprint(s.pickSkewedNumber())
}

func (s *source) generateList(maxCount int, separator string, generateItem func() string) string {
	items := make([]string, s.random.IntN(maxCount+1))
	for index := range items {
		items[index] = generateItem()
	}
	return strings.Join(items, separator)
}

func (s *source) generateWordArray(maxCount int) string {
	return "{" + s.generateList(maxCount, ",", func() string {
		if s.decide(5) {
			return "NULL"
		}
		return s.pickSkewedWord()
	}) + "}"
}

func (s *source) generateNumberArray(maxCount int) string {
	return "{" + s.generateList(maxCount, ",", func() string { return fmt.Sprint(s.pickSkewedNumber()) + pick(s, "", ".0") }) + "}"
}

func (s *source) generateJSON(depth, maxCount int) string {
	switch {
	case depth == 0 || s.decide(15):
		return pick(s, `"`+s.pickSkewedWord()+`"`, fmt.Sprint(s.pickSkewedNumber())+pick(s, "", ".00"), pick(s, "null", "true", `"1"`, `"\n"`))
	case s.decide(30):
		return "[" + s.generateList(maxCount, ",", func() string { return s.generateJSON(depth-1, maxCount) }) + "]"
	}
	return "{" + s.generateList(maxCount, ",", func() string {
		return fmt.Sprintf(`"%s":%s`, pick(s, "w0", "w0", "w1", longWord+"0"), s.generateJSON(s.random.IntN(depth), maxCount))
	}) + "}"
}

func (s *source) generateSearchedValues() []string {
	values := []string{s.generateWordArray(6), s.generateNumberArray(4), s.generateJSON(3, 3), s.generateList(8, " ", s.pickSkewedWord)}
	for index, value := range values {
		values[index] = quoteLiteral(value)
		if s.decide(8) {
			values[index] = "NULL"
		}
	}
	return values
}

// generateTermCondition returns a condition that an inverted index of the table with the alias t serves.
func (s *source) generateTermCondition() string {
	switch s.random.IntN(6) {
	case 0:
		return fmt.Sprintf(pick(s, "t.tags %s %s", "%[2]s %[1]s t.tags"), pick(s, "@>", "<@", "&&", "="), s.formatUntyped(s.generateWordArray(3)))
	case 1:
		return fmt.Sprintf("t.amounts %s %s", pick(s, "@>", "<@", "&&", "="), s.formatUntyped(s.generateNumberArray(pick(s, 2, 12))))
	case 2:
		return fmt.Sprintf(pick(s, "t.data @> %s", "%s <@ t.data", "t.data -> 'w0' @> %s AND t.id %% 3 > 0"), s.formatUntyped(s.generateJSON(3, pick(s, 1, 2))))
	case 3:
		if s.decide(40) {
			return "t.data ? " + s.formatUntyped(s.pickSkewedWord())
		}
		return fmt.Sprintf("t.data %s %s", pick(s, "?|", "?&"), s.formatUntyped(s.generateWordArray(2)))
	}
	words := []string{s.pickSkewedWord(), s.pickSkewedWord(), s.pickSkewedWord(), "w"}
	return fmt.Sprintf("to_tsvector('simple', t.body) @@ to_tsquery('simple', %s)", s.formatUntyped(s.generateSearchQuery(s.random.IntN(4), words)))
}

func (s *source) generateTermConditions() string {
	condition := s.generateTermCondition()
	for s.decide(35) {
		condition = fmt.Sprintf("(%s %s %s)", condition, pick(s, "AND", "AND", "OR"), s.generateTermCondition())
	}
	return condition + pick(s, "", "", "", " AND t.shop = 1", " AND t.shop IN (0, 2) AND t.id > 700", " AND (t.shop, t.id) < (1, 900)", " AND t.id BETWEEN 90 AND 1200", " AND t.id % 2 = 0")
}

// generateTermStatement returns a query or a write of table, whose IDs are below rowCount.
func (s *source) generateTermStatement(table string, rowCount int) string {
	id, values := s.random.IntN(rowCount), s.generateSearchedValues()
	switch column := s.random.IntN(len(values)); s.random.IntN(12) {
	case 0:
		return fmt.Sprintf("UPDATE %s t SET %s = %s WHERE id %% 40 = %d AND %s", table, strings.Fields("tags amounts data body")[column], values[column], id%40, s.generateTermConditions())
	case 1:
		// Without the casts, the binary format of PostgreSQL's slice keeps the flag for a NULL that it has lost.
		return fmt.Sprintf("UPDATE %s SET %s WHERE id BETWEEN %d AND %[3]d + 5", table, pick(s, "shop = (shop + 1) % 3", "shop = shop * 1.0", "tags = tags[2:]::text::text[] || '{w0}'"), id)
	case 2:
		return fmt.Sprintf("DELETE FROM %s t WHERE id %% 200 = %d AND %s", table, id%200, s.generateTermConditions())
	case 3:
		return fmt.Sprintf("SELECT o.id, count(t.id), sum(t.id) FROM %s o %s JOIN %[1]s t ON %[3]s WHERE o.id BETWEEN %d AND %[4]d + 6 GROUP BY 1", table, pick(s, "", "LEFT"),
			pick(s, "t.tags @> o.tags", "t.amounts && o.amounts", "t.data @> o.data", "to_tsvector('simple', t.body) @@ to_tsquery('simple', o.tags[1] || ':*')"), id)
	case 4, 5:
		return fmt.Sprintf("SELECT count(*), sum(id), sum(shop) FROM %s t WHERE %s", table, s.generateTermConditions())
	}
	order := pick(s, "shop, id", "shop DESC, id DESC", "id", "id DESC", "length(body), id")
	return fmt.Sprintf("SELECT %s FROM %s t WHERE %s ORDER BY %s LIMIT %s", pick(s, "shop, id", "*"), table, s.generateTermConditions(), order, pick(s, "1", "10", "200", "ALL"))
}

func runInvertedIndexes(t *testing.T, both servers) {
	const rowCount = 2500
	for index, primaryKey := range []string{"(shop, id)", "(id)"} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			c, s, table := newComparer(t, both), newSource(*seedFlag, uint64(index)), fmt.Sprint("searched", index)
			rows := make([]string, rowCount)
			for id := range rows {
				rows[id] = fmt.Sprintf("(%d, %d, %s)", id%3, id, strings.Join(s.generateSearchedValues(), ", "))
			}
			// The reference has no index. One index gets its entries from writes, one from a job, and one from a transaction.
			c.prepareState("CREATE TABLE "+table+" (shop numeric, id int, tags text[], amounts numeric[], data jsonb, body text, PRIMARY KEY "+primaryKey+")", c.ordex, c.postgres)
			c.prepareState("CREATE INDEX ON "+table+" USING gin (tags, data)", c.ordex)
			c.prepareState("INSERT INTO "+table+" VALUES "+strings.Join(rows, ", "), c.ordex, c.postgres)
			c.prepareState("CREATE INDEX ON "+table+" USING gin (to_tsvector('simple', body), amounts)", c.ordex)
			c.prepareState("BEGIN; CREATE INDEX ON "+table+" USING gin ((data -> 'w0') jsonb_path_ops) WHERE id % 3 > 0; COMMIT", c.ordex)
			for number := range *statementCountFlag {
				if number%10 == 0 {
					c.prepareState([]string{"BEGIN", "SAVEPOINT earlier", "ROLLBACK TO earlier", "COMMIT"}[number/10%4], c.ordex, c.postgres)
					c.prepareState(fmt.Sprintf("SET ordex.max_batch_rows = %s; SET ordex.query_memory_budget = '%s'", pick(s, "0", "0", "20"), pick(s, "16MB", "1MB", "512kB")), c.ordex)
				}
				s.startStatement()
				c.compareTermStatement(s.finishStatement(s.generateTermStatement(table, rowCount)))
				s.startStatement()
				explain := s.finishStatement("EXPLAIN SELECT * FROM " + table + " t WHERE " + s.generateTermCondition())
				require.Contains(t, fmt.Sprint(c.executeOn(c.ordex, explain).rows), "Inverted Index Scan", "%s", explain)
			}
			c.prepareState("ROLLBACK; DROP TABLE "+table, c.ordex, c.postgres)
		})
	}
}

func (c *comparer) compareTermStatement(query statement) {
	var rules expectation
	if strings.Contains(query.sql, "ORDER BY") {
		rules.orderedColumnCount = totalOrder
	}
	actual, expected := c.executeOnBoth(query)
	if problem := rules.findDifference(actual, expected); problem != "" {
		c.addDifference(query, problem, actual, expected)
	}
	require.Nil(c.t, expected.failure, "%s", query)
	c.history = append(c.history, query.String())
}
