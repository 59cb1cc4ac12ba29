package session_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func testSavepointIsolation(_ *testing.T, owner, other *sqltest.Client) {
	owner.MustRun("CREATE TABLE shelves (id int PRIMARY KEY, label text); INSERT INTO shelves SELECT n, 'old' FROM generate_series(1, 4) n")
	owner.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE shelves SET label = 'kept' WHERE id = 1; SELECT id FROM shelves WHERE id = 2 FOR UPDATE; SAVEPOINT a")
	other.MustRun("UPDATE shelves SET label = 'other' WHERE id = 3")
	owner.Expect("UPDATE shelves SET label = 'undone' WHERE id IN (3, 4)", "ERROR 40001")
	owner.Expect("ROLLBACK TO a; SELECT label FROM shelves WHERE id <= 4 ORDER BY id", "ROLLBACK\nkept\nold\nold\nold")

	owner.Expect("UPDATE shelves SET label = 'undone' WHERE id = 4; ROLLBACK TO a", "UPDATE 1\nROLLBACK")

	other.Expect("UPDATE shelves SET label = 'other' WHERE id = 4", "UPDATE 1")
	other.MustRun("SET statement_timeout = '200ms'")
	other.Expect("DELETE FROM shelves WHERE id = 2", "ERROR 57014")
	owner.Expect("COMMIT", "COMMIT")
	other.Expect("RESET statement_timeout; SELECT label FROM shelves ORDER BY id", "RESET\nkept\nold\nother\nother")
}

func testLargeSavepoints(_ *testing.T, client, other *sqltest.Client) {
	const insertRows = "INSERT INTO crates SELECT n, repeat('x', 1000) FROM generate_series(1, 10000) n"
	client.MustRun("CREATE TABLE crates (id int PRIMARY KEY, body text)")
	client.MustRun("BEGIN; SET LOCAL ordex.query_memory_budget = '1MB'; SAVEPOINT empty;" + insertRows + "; SAVEPOINT large")
	client.Expect("SELECT 1 / 0", "ERROR 22012")
	client.Expect("ROLLBACK TO large; DELETE FROM crates WHERE id = 1", "ROLLBACK\nDELETE 1")
	client.Expect("ROLLBACK TO large; SELECT count(*) FROM crates", "ROLLBACK\n10000")
	client.Expect("ROLLBACK TO empty; SELECT count(*) FROM crates; COMMIT", "ROLLBACK\n0\nCOMMIT")

	client.MustRun("BEGIN;" + insertRows + "; DELETE FROM crates WHERE id > 9000; SAVEPOINT large")
	client.Expect("INSERT INTO crates SELECT 20000 - n, repeat('y', 1000) FROM generate_series(1, 11000) n", "ERROR 23505")
	client.Expect("ROLLBACK TO large; DELETE FROM crates WHERE id = 1", "ROLLBACK\nDELETE 1")
	client.Expect("SET LOCAL statement_timeout = 1; SELECT pg_sleep(600)", "SET\nERROR 57014")
	client.Expect("ROLLBACK TO large; COMMIT", "ROLLBACK\nCOMMIT")
	other.Expect("SELECT count(*), max(id) FROM crates", "9000|9000")
}

func testPortalLocksAcrossRollback(t *testing.T, holder, other *sqltest.Client) {
	holder.MustRun("CREATE TABLE portal_accounts (id int PRIMARY KEY); INSERT INTO portal_accounts VALUES (1), (2); COMMIT; BEGIN")
	frontend := holder.Frontend()
	for _, message := range []pgproto3.FrontendMessage{
		&pgproto3.Parse{Query: "SELECT id FROM portal_accounts ORDER BY id FOR UPDATE"}, &pgproto3.Bind{DestinationPortal: "accounts"},
		&pgproto3.Parse{Query: "SAVEPOINT s"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Execute{Portal: "accounts", MaxRows: 1}, &pgproto3.Sync{},
	} {
		frontend.Send(message)
	}
	require.NoError(t, frontend.Flush())
	for isReady := false; !isReady; {
		message, err := holder.ReceiveMessage(t.Context())
		require.NoError(t, err)
		_, isReady = message.(*pgproto3.ReadyForQuery)
	}
	holder.Expect("ROLLBACK TO s; FETCH accounts", "ROLLBACK\n2\nFETCH 1")
	other.Expect("SELECT id FROM portal_accounts WHERE id = 2 FOR UPDATE NOWAIT", "ERROR 55P03")
}
