package backup

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/objectstore"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/importer"
	"ordex.invalid/ordex.git/internal/tools/workload"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

const contentQuery = `SELECT * FROM orders ORDER BY id; SELECT id FROM orders ORDER BY seller_id, created_at LIMIT 100000;
	SELECT count(*), sum(price_cents) FROM line_items; SELECT definition FROM ordex_tables ORDER BY name`

func loadShop(t *testing.T, dsn string) *sqltest.Client {
	_, err := workload.Load(t.Context(), workload.LoadOptions{DSNs: []string{dsn}, Parameters: shop.Parameters{Seed: 1, OrderCount: 20_000}, BucketCount: 2})
	require.NoError(t, err)
	return sqltest.Connect(t, dsn)
}

func TestBackupAndRestore(t *testing.T) {
	t.Parallel()
	sourceOptions := Options{DSN: sqltest.StartCluster(t).DSNs[0], Location: filepath.Join(t.TempDir(), "shop's", "backups")}
	targetOptions := Options{DSN: clustertest.Start(t, cluster.Options{MetaCount: 1, StoreCount: 6}).DSNs[0], Location: sourceOptions.Location}
	source, target := loadShop(t, sourceOptions.DSN), sqltest.Connect(t, targetOptions.DSN)
	source.MustRun("CREATE TABLE debits (id serial PRIMARY KEY); CREATE TABLE credits (amount int); CREATE TABLE unused (id int REFERENCES debits)")
	expectedFirst := source.MustRun("SELECT * FROM orders ORDER BY id")
	first, err := Write(t.Context(), sourceOptions)
	require.NoError(t, err)

	source.MustRun("UPDATE orders SET seller_id = 1 WHERE id % 200 = 0; DELETE FROM orders WHERE id % 200 = 1")
	expected := source.MustRun(contentQuery)
	writer := sqltest.Connect(t, sourceOptions.DSN)
	var isDone atomic.Bool
	var writing sync.WaitGroup
	writing.Go(func() {
		for !isDone.Load() {
			writer.Expect("INSERT INTO debits DEFAULT VALUES; INSERT INTO credits VALUES (1)", "INSERT 0 1\nINSERT 0 1")
		}
	})
	source.WaitUntil("SELECT count(*) > 0 FROM debits", "t")
	second, err := Write(t.Context(), sourceOptions)
	isDone.Store(true)
	writing.Wait()
	require.NoError(t, err)
	require.Less(t, second.ByteCount, first.ByteCount/5)

	_, err = Restore(t.Context(), targetOptions, Selection{})
	require.NoError(t, err)
	require.True(t, expected == target.MustRun(contentQuery), "the restored rows differ")
	target.Expect("SELECT (SELECT count(*) FROM debits) = (SELECT sum(amount) FROM credits)", "t")
	target.Expect("INSERT INTO debits DEFAULT VALUES; INSERT INTO credits VALUES (1)", "INSERT 0 1\nINSERT 0 1")
	_, err = Restore(t.Context(), targetOptions, Selection{})
	require.Equal(t, "42P07", sqltest.GetCode(err))

	_, err = Restore(t.Context(), sourceOptions, Selection{BackupName: first.Name, TableName: "orders", NewTableName: "old_orders"})
	require.NoError(t, err)
	require.True(t, expectedFirst == source.MustRun("SELECT * FROM old_orders ORDER BY id"), "the rows of the first backup differ")

	alone, err := Restore(t.Context(), sourceOptions, Selection{BackupName: first.Name, TableName: "unused", NewTableName: "old_unused"})
	require.NoError(t, err)
	require.Len(t, alone.Warnings, 1)
	require.Contains(t, alone.Warnings[0], `foreign key "unused_id_fkey" was not restored`)

	source.MustRun("DROP TABLE unused")
	alone, err = Restore(t.Context(), sourceOptions, Selection{TableName: "unused"})
	require.NoError(t, err)
	require.Empty(t, alone.Warnings)
	source.Expect("SELECT convalidated FROM pg_constraint WHERE conname = 'unused_id_fkey'", "t")
	source.MustRun("INSERT INTO unused VALUES (1)")
	_, err = Write(t.Context(), sourceOptions)
	require.NoError(t, err)
	source.MustRun("DROP TABLE unused; DELETE FROM debits WHERE id = 1")
	_, err = Restore(t.Context(), sourceOptions, Selection{TableName: "unused"})
	require.ErrorContains(t, err, "Key (id)=(1) is not present")
	source.MustRun("DROP TABLE unused, debits")
	alone, err = Restore(t.Context(), sourceOptions, Selection{TableName: "unused"})
	require.NoError(t, err)
	require.Len(t, alone.Warnings, 1)
}

func TestOnlyFullRestoreAppliesDatabaseSettings(t *testing.T) {
	t.Parallel()
	const settingsQuery = "SELECT current_setting('transaction_isolation'), current_setting('lock_timeout')"
	options := Options{DSN: sqltest.StartCluster(t).DSNs[0], Location: t.TempDir()}
	client := sqltest.Connect(t, options.DSN)
	client.MustRun("ALTER DATABASE ordex SET default_transaction_isolation = 'repeatable read'")
	empty, err := Write(t.Context(), options)
	require.NoError(t, err)
	client.MustRun("CREATE TABLE numbers (id int PRIMARY KEY)")
	_, err = Write(t.Context(), options)
	require.NoError(t, err)
	client.MustRun("ALTER DATABASE ordex SET lock_timeout = '5s'")
	for _, test := range []struct {
		selection Selection
		expected  string
	}{
		{Selection{}, "repeatable read|5s"},
		{Selection{BackupName: empty.Name}, "repeatable read|5s"},
		{Selection{TableName: "numbers"}, "read committed|5s"},
	} {
		client.MustRun("DROP TABLE IF EXISTS numbers; ALTER DATABASE ordex SET default_transaction_isolation = 'read committed'")
		_, err = Restore(t.Context(), options, test.selection)
		require.NoError(t, err)
		sqltest.Connect(t, options.DSN).Expect(settingsQuery, test.expected)
	}
}

func TestBadBackupIsRefusedByName(t *testing.T) {
	t.Parallel()
	options := Options{DSN: sqltest.StartCluster(t).DSNs[0], Location: t.TempDir()}
	client := sqltest.Connect(t, options.DSN)
	client.MustRun("CREATE TABLE numbers (id int PRIMARY KEY); INSERT INTO numbers SELECT generate_series(1, 100)")
	client.Expect("CALL ordex_backup('"+options.Location+"')", "ERROR 58P01")
	entries, err := os.ReadDir(options.Location)
	require.NoError(t, err)
	require.Empty(t, entries, "SQL alone wrote to a directory")

	_, err = Write(t.Context(), options)
	require.NoError(t, err)
	client.MustRun("DROP TABLE numbers")
	for _, pattern := range []string{"files/*/*", "manifests/*"} {
		paths, err := filepath.Glob(filepath.Join(options.Location, pattern))
		require.NoError(t, err)
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		for _, damaged := range [][]byte{nil, content[:len(content)-1], slices.Concat(content[:40], []byte{^content[40]}, content[41:])} {
			require.NoError(t, os.WriteFile(paths[0], damaged, 0o600))
			_, err = Restore(t.Context(), options, Selection{})
			require.ErrorContains(t, err, paths[0]+" is damaged")
		}
		require.NoError(t, os.Remove(paths[0]))
		_, err = Restore(t.Context(), options, Selection{})
		require.Equal(t, "58P01", sqltest.GetCode(err))
		client.Expect("SELECT count(*) FROM ordex_tables", "0")
		require.NoError(t, os.WriteFile(paths[0], content, 0o600))
	}
	_, err = Restore(t.Context(), options, Selection{})
	require.NoError(t, err)
	client.Expect("SELECT sum(id) FROM numbers", "5050")
}

func TestS3(t *testing.T) {
	bucketURL, secretKey := clustertest.StartS3(t)
	c := sqltest.StartCluster(t)
	client := sqltest.Connect(t, c.DSNs[0])

	bucket, err := objectstore.OpenLocation(bucketURL)
	require.NoError(t, err)
	require.NoError(t, bucket.Write(t.Context(), "in put/notes.csv", bytes.Repeat([]byte(strings.Repeat("x", 999)+"\n"), 5000)))
	client.MustRun("CREATE TABLE notes (note text)")
	importOptions := importer.Options{DSNs: c.DSNs, Table: "notes"}
	input, err := importer.ScanFiles(t.Context(), importOptions, []string{bucketURL + "/in put/notes.csv"})
	require.NoError(t, err)
	require.Len(t, input.Parts, 2)
	_, err = importer.Run(t.Context(), importOptions, input)
	require.NoError(t, err)

	options := Options{DSN: c.DSNs[0], Location: bucketURL + "/backups"}
	result, err := Write(t.Context(), options)
	require.NoError(t, err)
	require.Positive(t, result.ByteCount)
	// Inserted rows, such as the shop's settings, come afterwards: a store soon merges them, which replaces files.
	result, err = Write(t.Context(), options)
	require.NoError(t, err)
	require.Zero(t, result.ByteCount)

	expected := loadShop(t, c.DSNs[0]).MustRun(contentQuery)
	_, err = Write(t.Context(), options)
	require.NoError(t, err)
	client.MustRun("DROP TABLE customers, products, orders, line_items, shop_settings, notes")
	_, err = Restore(t.Context(), options, Selection{})
	require.NoError(t, err)
	require.True(t, expected == client.MustRun(contentQuery), "the restored rows differ")
	client.Expect("SELECT count(*), min(length(note)) FROM notes", "5000|999")

	_, err = Write(t.Context(), Options{DSN: options.DSN, Location: "s3://user:" + secretKey + "@bucket"})
	require.NotContains(t, err.Error(), secretKey)
	c.KillProcesses()
	require.NoError(t, filepath.WalkDir(c.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		content, _ := os.ReadFile(path) // A directory has no content.
		require.False(t, bytes.Contains(content, []byte(secretKey)), path)
		return err
	}))
}

func TestRestoredTableKeepsSharedSequences(t *testing.T) {
	t.Parallel()
	options := Options{DSN: sqltest.StartCluster(t).DSNs[0], Location: t.TempDir()}
	client := sqltest.Connect(t, options.DSN)
	client.MustRun(`CREATE SCHEMA books; CREATE TABLE books.debits (id serial);
		CREATE TABLE books.credits (id serial, shared int DEFAULT nextval('books.debits_id_seq'), own int);
		ALTER TABLE books.credits ALTER own SET DEFAULT currval('books.credits_id_seq')`)
	_, err := Write(t.Context(), options)
	require.NoError(t, err)
	_, err = Restore(t.Context(), options, Selection{TableName: "books.credits", NewTableName: "copy"})
	require.NoError(t, err)
	client.Expect("SELECT nextval('books.debits_id_seq'); INSERT INTO books.copy DEFAULT VALUES RETURNING *", "1\n1|2|1\nINSERT 0 1")
	client.MustRun("DROP TABLE books.copy, books.credits, books.debits; DROP SCHEMA books")
	_, err = Restore(t.Context(), options, Selection{TableName: "books.credits"})
	require.NoError(t, err)
	client.Expect("INSERT INTO books.credits DEFAULT VALUES RETURNING *", "1|1|1\nINSERT 0 1")
}
