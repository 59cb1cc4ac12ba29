package session_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestSubqueryLocksTheRowsThatItSelects(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	holder, observer := sqltest.Connect(t, dsn), sqltest.Connect(t, dsn)
	holder.MustRun(`CREATE TABLE queues (id int PRIMARY KEY); INSERT INTO queues VALUES (1), (2);
		CREATE TABLE jobs (id int PRIMARY KEY, queue_id int, priority int); INSERT INTO jobs VALUES (1, 1, 30), (2, 1, 20), (3, 2, 10)`)
	for query, unlockedIDs := range map[string]string{
		"SELECT q.id FROM queues q LEFT JOIN LATERAL (SELECT * FROM jobs WHERE id = q.id FOR UPDATE) locked ON true":        "{3}",
		"WITH locked AS (SELECT * FROM jobs WHERE id = 1 FOR UPDATE) SELECT q.id FROM queues q LEFT JOIN locked USING (id)": "{2,3}",
		"SELECT count(*) FROM (SELECT (SELECT priority FROM jobs WHERE id = q.id FOR UPDATE) FROM queues q) unread":         "{3}",
		"SELECT EXISTS (SELECT FROM jobs ORDER BY priority LIMIT 1 FOR UPDATE)":                                             "{1,2}",
		"SELECT EXISTS (SELECT FROM jobs FOR UPDATE SKIP LOCKED)":                                                           "{2,3}",
		"SELECT id FROM queues WHERE id = 0 OR EXISTS (SELECT FROM jobs FOR UPDATE)":                                        "{2,3}",
		"SELECT * FROM (SELECT id, (SELECT priority FROM jobs WHERE id = q.id FOR UPDATE) FROM queues q) v WHERE id = 2":    "{1,3}",
		"SELECT * FROM (SELECT id FROM jobs FOR UPDATE) locked WHERE id = 3":                                                "{1,2}",
		"SELECT FROM queues q WHERE (SELECT priority FROM jobs WHERE id = q.id FOR UPDATE) > 25":                            "{3}",
		"SELECT FROM queues q WHERE 30 IN (SELECT priority FROM jobs WHERE id = q.id FOR UPDATE)":                           "{3}",
		"SELECT FROM queues q WHERE 30 IN (SELECT * FROM (SELECT priority FROM jobs WHERE id = q.id FOR UPDATE) locked)":    "{3}",
		"SELECT FROM (SELECT (SELECT priority FROM jobs WHERE id = q.id FOR UPDATE) FROM queues q) v WHERE priority > 25":   "{3}",
		"WITH locked AS (SELECT id FROM jobs FOR UPDATE) SELECT * FROM locked WHERE id > 1":                                 "NULL",
	} {
		holder.MustRun("BEGIN; " + query)
		observer.Expect("SELECT array_agg(id ORDER BY id) FROM (SELECT id FROM jobs FOR UPDATE SKIP LOCKED) unlocked", unlockedIDs)
		holder.MustRun("ROLLBACK")
	}
	// The sequence counts the executions of the locking subquery, which must run once for each queue.
	holder.MustRun("CREATE SEQUENCE executions; INSERT INTO jobs SELECT i, 3, i FROM generate_series(4, 100) i")
	holder.MustRun(`WITH claimed AS (SELECT job.id FROM queues, LATERAL (
			SELECT id, nextval('executions') FROM jobs WHERE queue_id = queues.id ORDER BY priority LIMIT 1 FOR UPDATE SKIP LOCKED) job)
		UPDATE jobs SET priority = 0 WHERE id IN (SELECT id FROM claimed)`)
	holder.Expect("SELECT array_agg(id ORDER BY id), currval('executions') FROM jobs WHERE priority = 0", "{2,3}|2")
}
