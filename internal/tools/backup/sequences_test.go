package backup

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoredTableAdvancesRestartedSequence(t *testing.T) {
	t.Parallel()
	client, options := backUpNewCluster(t, `CREATE SEQUENCE numbers; CREATE TABLE drafts (id serial);
		CREATE TABLE orders (id int DEFAULT nextval('numbers'), draft_id int DEFAULT nextval('drafts_id_seq'));
		SELECT setval('numbers', 10), setval('drafts_id_seq', 20, false)`)
	client.MustRun("DROP TABLE orders; TRUNCATE drafts RESTART IDENTITY; ALTER SEQUENCE numbers RESTART")
	_, err := Restore(t.Context(), options, Selection{TableName: "orders"})
	require.NoError(t, err)
	client.Expect("INSERT INTO orders DEFAULT VALUES RETURNING *", "11|20\nINSERT 0 1")
}

func TestBackupBesideRestartsOfIdentity(t *testing.T) {
	t.Parallel()
	var definition string
	for index := range 50 {
		definition += fmt.Sprintf("CREATE TABLE table_%d (id serial);", index)
	}
	client, options := backUpNewCluster(t, definition)
	var isDone atomic.Bool
	var truncating sync.WaitGroup
	truncating.Go(func() {
		for !isDone.Load() {
			client.Expect("TRUNCATE table_0 RESTART IDENTITY", "TRUNCATE TABLE")
		}
	})
	_, err := Write(t.Context(), options)
	isDone.Store(true)
	truncating.Wait()
	require.NoError(t, err)
}

func TestTablesThatShareSerialSequenceAreRestoredInAnyOrder(t *testing.T) {
	t.Parallel()
	client, options := backUpNewCluster(t, `CREATE TABLE invoices (id serial PRIMARY KEY);
		CREATE TABLE credit_notes (id int PRIMARY KEY DEFAULT nextval('invoices_id_seq'));
		INSERT INTO invoices DEFAULT VALUES; INSERT INTO credit_notes DEFAULT VALUES`)
	client.MustRun("DROP TABLE credit_notes, invoices")
	for _, name := range []string{"credit_notes", "invoices"} {
		_, err := Restore(t.Context(), options, Selection{TableName: name})
		require.NoError(t, err)
		client.MustRun("INSERT INTO " + name + " DEFAULT VALUES")
	}
	client.Expect("SELECT count(DISTINCT id) FROM (TABLE invoices UNION ALL TABLE credit_notes) AS documents", "4")
}
