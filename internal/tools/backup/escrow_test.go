package backup

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestBackupBesideEscrowUpdates(t *testing.T) {
	t.Parallel()
	client, options := backUpNewCluster(t, `CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); INSERT INTO accounts VALUES (1, 0), (2, 0);
		ALTER TABLE accounts ALTER balance SET (escrow = true)`)
	const transfer = "UPDATE accounts SET balance = balance - 1 WHERE id = 1; UPDATE accounts SET balance = balance + 1 WHERE id = 2"
	client.MustRun(transfer)
	// The read makes the gateway prepare the update.
	client.MustRun("BEGIN; UPDATE accounts SET balance = balance + 1000 WHERE id = 1; SELECT * FROM accounts")
	var isDone atomic.Bool
	var writers sync.WaitGroup
	for range 4 {
		writer := sqltest.Connect(t, options.DSN)
		writers.Go(func() {
			for !isDone.Load() {
				writer.Run(transfer)
			}
		})
	}
	_, err := Write(t.Context(), options)
	isDone.Store(true)
	writers.Wait()
	require.NoError(t, err)
	client.MustRun("ROLLBACK; DROP TABLE accounts")
	_, err = Restore(t.Context(), options, Selection{TableName: "accounts"})
	require.NoError(t, err)
	client.Expect("SELECT sum(balance), max(balance) > 0 FROM accounts", "0|t")
	client.Expect("SELECT attoptions FROM pg_attribute WHERE attrelid = 'accounts'::regclass AND attname = 'balance'", "{escrow=true}")
}
