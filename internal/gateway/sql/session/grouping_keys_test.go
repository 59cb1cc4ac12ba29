package session_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// PostgreSQL 18 is no reference here: it returns rows that its own HAVING rejects.
func TestAllClausesReadTheSameKeyOfAFullJoin(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE a (k int); CREATE TABLE b (k int); INSERT INTO a VALUES (1); INSERT INTO b VALUES (3)")
	const key = "coalesce(a.k, b.k)"
	const groups = " FROM a FULL JOIN b USING (k) GROUP BY GROUPING SETS (k, " + key + ")"
	const columns = "SELECT coalesce(k, 0), coalesce(" + key + ", 0)"
	client.Expect(columns+groups+" HAVING "+key+" > 2", "0|3")
	client.Expect(columns+groups+" HAVING k > 2", "3|0")
	client.Expect(columns+", GROUPING(k), GROUPING("+key+"), count("+key+") OVER (PARTITION BY "+key+")"+groups+" ORDER BY 1, 2",
		"0|1|1|0|1\n0|3|1|0|1\n1|0|0|1|0\n3|0|0|1|0")
}
