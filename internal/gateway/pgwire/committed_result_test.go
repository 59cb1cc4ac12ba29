package pgwire_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func testCanceledCommittedResult(t *testing.T, _ *cluster.Cluster, client, observer *sqltest.Client) {
	// The result is far larger than the buffers of a socket.
	const rowCount, rowBytes = 1200, 100_000
	observer.MustRun(fmt.Sprintf("CREATE TABLE claims AS SELECT generate_series(1, %d) AS id, false AS is_claimed", rowCount))
	send(t, client, &pgproto3.Query{String: fmt.Sprintf("UPDATE claims SET is_claimed = true RETURNING rpad(id::text, %d)", rowBytes)})
	receiveUntil(t, client, "RowDescription")
	observer.Expect(fmt.Sprintf("SELECT pg_cancel_backend(%d)", client.PID()), "t")
	for index := range rowCount {
		message, err := client.Frontend().Receive()
		require.NoError(t, err)
		require.IsType(t, &pgproto3.DataRow{}, message)
		if index == rowCount/4 {
			// A gateway that buffers the remaining rows has ended the statement.
			observer.Expect("SELECT pg_sleep(0.5); "+getState(client), "\nactive")
		}
	}
	require.Contains(t, receiveUntil(t, client, "ReadyForQuery")[0], "CommandComplete")
}
