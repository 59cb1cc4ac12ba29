package publisher_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestWritesWithSchemaChangeArriveOrAreRefused(t *testing.T) {
	t.Parallel()
	started := sqltest.StartCluster(t)
	s := startSubscriber(t, started.DSNs[0], `CREATE TABLE parents (id int PRIMARY KEY, code int NOT NULL UNIQUE, amount int);
		CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents, previous_id int REFERENCES children, amount int)`)
	s.publisher.MustRun("INSERT INTO parents SELECT n, n, n FROM generate_series(1, 9) n; INSERT INTO children VALUES (1, 1, 1, 1)")
	s.createSubscription(started.DSNs, "binary = false")
	const rewriteChildren = "ALTER TABLE children ALTER amount TYPE numeric; UPDATE children SET amount = 2"
	const useCode = "ALTER TABLE parents REPLICA IDENTITY USING INDEX parents_code_key"
	for _, step := range []struct {
		statements string
		isRefused  bool
	}{
		{"ALTER TABLE parents ALTER amount TYPE numeric; UPDATE parents SET amount = 0", true},
		{"DELETE FROM parents WHERE id = 2; " + useCode, true},
		{"DELETE FROM parents WHERE id = 2; ALTER TABLE parents REPLICA IDENTITY FULL", true},
		{"SAVEPOINT s; DELETE FROM parents WHERE id = 2; " + useCode + "; ROLLBACK TO s; " + useCode + "; DELETE FROM parents WHERE id = 3", false},
		{"DELETE FROM parents WHERE id = 2; ALTER TABLE parents DROP CONSTRAINT parents_code_key", true},
		{"ALTER TABLE parents REPLICA IDENTITY DEFAULT; DELETE FROM parents WHERE id = 2; " + useCode, true},
		{"DELETE FROM parents WHERE id = 4; ALTER TABLE parents ALTER amount SET NOT NULL; " + useCode, false},
		{"CREATE PUBLICATION partial FOR TABLE children WITH (publish = 'insert, update, delete')", false},
		{rewriteChildren, true},
		{"DROP PUBLICATION partial; CREATE PUBLICATION filtered FOR TABLE children WHERE (id > 0)", false},
		{rewriteChildren, true},
		{"DROP PUBLICATION filtered", false},
		{rewriteChildren, false},
	} {
		if !step.isRefused && strings.Contains(step.statements, useCode) {
			s.subscriber.MustRun(useCode)
		}
		s.publisher.MustRun("BEGIN; " + step.statements)
		require.Equal(t, map[bool]string{false: "COMMIT", true: "ERROR 0A000"}[step.isRefused], s.publisher.Run("COMMIT"), step.statements)
	}
	s.publisher.Expect("SELECT count(*) FROM parents", "7")
	s.waitUntilEqual("parents", "children")
}
