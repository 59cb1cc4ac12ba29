package pgcatalog_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// Each of these would otherwise take the first field for the record.
func TestWholeRecordOfExpandedArrayIsUnsupported(t *testing.T) {
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	const records = "SELECT information_schema._pg_expandarray(ARRAY[7, 7]) AS r"
	for _, statement := range []string{
		"SELECT r FROM (" + records + ") a",
		"SELECT * FROM (" + records + ") a",
		"SELECT to_json(a) FROM (" + records + ") a",
		"SELECT 1 FROM (" + records + ") a GROUP BY r",
		"SELECT 1 FROM (" + records + ") a NATURAL JOIN (" + records + ") b",
		"SELECT r FROM (" + records + ") a FULL JOIN (SELECT 1) b ON true",
		"SELECT r FROM LATERAL (" + records + ") a FULL JOIN (SELECT 1) b ON true",
		"SELECT 1 FROM (" + records + " ORDER BY 1) a",
		"SELECT 1 FROM (" + records + " UNION " + records + ") a",
		"SELECT 1 FROM (SELECT DISTINCT information_schema._pg_expandarray(ARRAY[7, 7])) a",
		"SELECT (" + records + " LIMIT 1)",
	} {
		client.Expect(statement, "ERROR 0A000")
	}
}
