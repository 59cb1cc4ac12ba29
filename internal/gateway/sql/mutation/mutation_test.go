package mutation_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/plannertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestWrites(t *testing.T) {
	dsns := sqltest.StartCluster(t).DSNs
	t.Run("same results as PostgreSQL", func(t *testing.T) { sqltest.CompareScripts(t, dsns[0]) })

	t.Run("a unique violation names its key", func(t *testing.T) {
		client := sqltest.Connect(t, dsns[0])
		client.MustRun("CREATE TABLE pairs (id int PRIMARY KEY, a int, b text, UNIQUE (a, b)); INSERT INTO pairs VALUES (1, 2, 'x')")
		var violation *pgconn.PgError
		require.ErrorAs(t, client.Exec(t.Context(), "INSERT INTO pairs VALUES (2, 2, 'x')").Close(), &violation)
		require.Equal(t, "pairs_a_b_key", violation.ConstraintName)
		require.Equal(t, "Key (a, b)=(2, x) already exists.", violation.Detail)

		client.MustRun(`CREATE TABLE prices (id int PRIMARY KEY, amount numeric UNIQUE, code char(3) UNIQUE, a int UNIQUE, b int UNIQUE);
			INSERT INTO prices VALUES (1, 1.50, 'EUR', 1, 1)`)
		for values, expected := range map[string]string{
			"(2, 1.5, 'EUR', 1, 1)": "(amount)=(1.5)", "(2, 2, 'EUR', 1, 1)": "(code)=(EUR)", "(2, 2, 'USD', 1, 1)": "(a)=(1)",
			"(2, 7.0, 'a', 2, 2), (3, 7.0, 'b', 3, 3)": "(amount)=(7.0)",
		} {
			require.ErrorAs(t, client.Exec(t.Context(), "INSERT INTO prices VALUES "+values).Close(), &violation)
			require.Equal(t, "Key "+expected+" already exists.", violation.Detail)
		}
	})

	t.Run("the detail has whole values, and quotes only the columns of an index", func(t *testing.T) {
		client, value := sqltest.Connect(t, dsns[0]), strings.Repeat("x", 100)
		client.MustRun(`CREATE TABLE tags ("Name" text PRIMARY KEY, "Parent" text REFERENCES tags); INSERT INTO tags VALUES ('` + value + "')")
		var violation *pgconn.PgError
		require.ErrorAs(t, client.Exec(t.Context(), "INSERT INTO tags TABLE tags").Close(), &violation)
		require.Equal(t, `Key ("Name")=(`+value+") already exists.", violation.Detail)
		require.ErrorAs(t, client.Exec(t.Context(), `UPDATE tags SET "Parent" = "Name" || 'y'`).Close(), &violation)
		require.Equal(t, "Key (Parent)=("+value+`y) is not present in table "tags".`, violation.Detail)
	})

	t.Run("size limits", func(t *testing.T) {
		client := sqltest.Connect(t, dsns[0])
		client.MustRun("CREATE TABLE documents (name text PRIMARY KEY, body text)")
		insert := func(nameLength, bodyLength int) string {
			return fmt.Sprintf("INSERT INTO documents VALUES ('%s', '%s')", strings.Repeat("n", nameLength), strings.Repeat("b", bodyLength))
		}
		require.Equal(t, "ERROR 54000", client.Run(insert(mutation.MaxKeyBytes, 1)))
		require.Equal(t, "ERROR 54000", client.Run(insert(1, mutation.MaxRowBytes)))
		require.Equal(t, "INSERT 0 1", client.Run(insert(mutation.MaxKeyBytes-100, mutation.MaxRowBytes-100)))
		client.Expect("SELECT length(name || body) FROM documents", fmt.Sprint(mutation.MaxKeyBytes+mutation.MaxRowBytes-200))
		client.Expect("SET ordex.max_transaction_size = '1kB'; "+insert(1, 600)+"; "+insert(2, 600), "SET\nINSERT 0 1\nERROR 54000")
	})

	t.Run("shifting a key loses no row", func(t *testing.T) {
		client := sqltest.Connect(t, dsns[0])
		client.MustRun("CREATE TABLE slots (id int PRIMARY KEY); INSERT INTO slots VALUES (1), (2), (3)")
		client.Expect("UPDATE slots SET id = id + 1", "ERROR 23505")
		client.Expect("UPDATE slots SET id = id - 1", "UPDATE 3")
		client.Expect("SELECT id FROM slots ORDER BY id", "0\n1\n2")
	})

	t.Run("concurrent upserts all apply", func(t *testing.T) {
		const clientCount, keyCount = 4, 20
		observer := sqltest.Connect(t, dsns[0])
		observer.MustRun("CREATE TABLE counters (id int PRIMARY KEY, total int NOT NULL)")
		var writers sync.WaitGroup
		for i := range clientCount {
			client := sqltest.Connect(t, dsns[i%len(dsns)])
			writers.Go(func() {
				for id := range keyCount {
					client.Expect(fmt.Sprintf("INSERT INTO counters VALUES (%d, 1) ON CONFLICT (id) DO UPDATE SET total = counters.total + 1", id), "INSERT 0 1")
				}
			})
		}
		writers.Wait()
		observer.Expect("SELECT count(*), min(total), max(total) FROM counters", fmt.Sprintf("%d|%d|%[2]d", keyCount, clientCount))
	})
}

// countingSink counts the entries of new rows.
type countingSink struct {
	mutation.Sink
	entryCount int
}

func (s *countingSink) PutNew(_, _ []byte) { s.entryCount++ }
func (s *countingSink) Insert(_, _ []byte) { s.entryCount++ }

var errNoMemory = errors.New("no memory")

type exhaustedHost struct{}

func (exhaustedHost) CheckInterrupt() error   { return nil }
func (exhaustedHost) ReserveWrites(int) error { return errNoMemory }

func TestEntriesOfLargeRowAreReservedAsTheyAreWritten(t *testing.T) {
	table, _ := plannertest.NewCatalog(t, 1, "CREATE TABLE notes (id int PRIMARY KEY, body text)").GetTable("notes")
	table.Indexes = slices.Repeat(table.Indexes, 60)
	sink := &countingSink{}
	writer := mutation.Writer{Sink: sink}
	writer.SetHost(exhaustedHost{})
	require.ErrorIs(t, writer.InsertRow(table, []types.Datum{types.NewInt(1), types.NewText(strings.Repeat("x", 4_000_000))}), errNoMemory)
	require.Equal(t, 3, sink.entryCount)
}
