package admin_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// newSettledFixture has three stores, whose rows have settled into files.
func newSettledFixture(t *testing.T) *fixture {
	f := newFixtureWith(t, cluster.Options{MetaCount: 1, StoreCount: 3, Flags: map[cluster.Role][]string{
		cluster.RoleMeta: {"--gc-delay=100ms"}, cluster.RoleStore: {"--settle-delay=1s"},
	}})
	for _, store := range f.cluster.Stores {
		f.waitForMetrics(store, func(metrics map[string]float64) bool {
			return metrics["ordex_store_merges_total"] > 0 && metrics["ordex_store_delta_bytes"] == 0
		})
	}
	return f
}

func (f *fixture) waitForMetrics(store *cluster.Process, isDone func(map[string]float64) bool) {
	require.Eventually(f.t, func() bool {
		metrics, err := f.cluster.FetchMetrics(f.t.Context(), store)
		return err == nil && isDone(metrics)
	}, testTimeout, 100*time.Millisecond)
}

// flipBits damages, in place, every file of a store that matches pattern.
func (f *fixture) flipBits(store *cluster.Process, pattern string, offset int64) {
	paths, err := filepath.Glob(filepath.Join(store.DataDirectory, pattern))
	require.NoError(f.t, err)
	require.NotEmpty(f.t, paths)
	for _, path := range paths {
		require.NoError(f.t, cluster.FlipBit(path, offset))
	}
}

func (f *fixture) waitUntilRepaired() {
	require.Eventually(f.t, func() bool {
		report, err := f.Check(f.t.Context(), "", nil)
		return err == nil && len(report.Problems) == 0
	}, testTimeout, 200*time.Millisecond)
	for _, store := range f.cluster.Stores {
		require.NoError(f.t, store.GetCrashError())
	}
}

func (f *fixture) requireAllRows() {
	var noteBytes int
	require.NoError(f.t, f.connection.QueryRow(f.t.Context(), "SELECT sum(length(note)) FROM items WHERE random() >= 0").Scan(&noteBytes))
	require.Equal(f.t, 100*rowCount, noteBytes)
}

func TestDamagedFilesAreFoundAndRepairedWhileTheStoresRun(t *testing.T) {
	f := newSettledFixture(t)
	f.requireAllRows()
	// The first two stores need whole replicas. The third then finds its own files on the others.
	for _, store := range f.cluster.Stores {
		f.flipBits(store, "data/segments/*.seg", 100)
		report, err := f.Check(t.Context(), "", nil)
		require.NoError(t, err)
		require.Contains(t, strings.Join(report.Problems, "\n"), ".seg is damaged")
		f.waitUntilRepaired()
	}
	require.NoError(t, f.Erase(t.Context(), nil))
	f.flipBits(f.cluster.Stores[0], "data/*.sst", 10)
	report, err := f.Check(t.Context(), "", nil)
	require.NoError(t, err)
	require.Contains(t, strings.Join(report.Problems, "\n"), ".sst is damaged")
	f.waitUntilRepaired()
	f.requireAllRows()
}

func TestDamageOnEveryReplicaLosesNothing(t *testing.T) {
	f := newSettledFixture(t)
	f.execute("UPDATE items SET note = gen_random_uuid()::text")
	require.NoError(t, f.Erase(t.Context(), nil))
	for index, store := range f.cluster.Stores {
		// The offsets lie in different pages.
		paths, err := filepath.Glob(filepath.Join(store.DataDirectory, "data/segments/*.seg"))
		require.NoError(t, err)
		largest := slices.MaxFunc(paths, func(a, b string) int { return cmp.Compare(len(readFile(t, a)), len(readFile(t, b))) })
		store.Kill()
		require.NoError(t, errors.Join(cluster.FlipBit(largest, int64(index)*segment.UnitSize+100), store.Start()))
	}
	for id := 0; id < rowCount; id += 50 {
		var owner int
		require.NoError(t, f.connection.QueryRow(t.Context(), "SELECT owner FROM items WHERE id = $1", id).Scan(&owner))
		require.Equal(t, id%97, owner)
	}
	f.execute("UPDATE items SET owner = 1 WHERE id = 0")
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		require.NoError(t, err)
	}
	return content
}

// findText returns the files of all nodes that hold text, compressed in a segment or as it is.
func (f *fixture) findText(text string) (paths []string) {
	require.NoError(f.t, filepath.WalkDir(f.cluster.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) && path != f.cluster.DataDirectory {
			return nil // A running node has removed the directory.
		}
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content := readFile(f.t, path)
		if index, err := segment.ReadIndex(bytes.NewReader(content), int64(len(content))); err == nil {
			entries := segment.NewIterator(bytes.NewReader(content), index, segment.IteratorOptions{})
			for entries.First(); entries.Valid(); entries.Next() {
				content = append(append(content, entries.Key()...), entries.Value()...)
			}
		}
		if bytes.Contains(content, []byte(text)) {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

func TestEraseLeavesNoTraceOfDeletedRows(t *testing.T) {
	const settled, recent, replaced, dropped, kept = "zq7Xk2@w9.example", "Hb4mP0@j3.example", "u8RtY5@c1.example", "Lf6nV3@g8.example", "aD2sK9@o5.example"
	f := newSettledFixture(t)
	f.execute(fmt.Sprintf(`CREATE TABLE customers (id int PRIMARY KEY, email text UNIQUE); CREATE TABLE leads (email text PRIMARY KEY);
		INSERT INTO customers VALUES (1, '%s'), (2, '%s'), (3, '%s'); INSERT INTO leads VALUES ('%s')`, settled, replaced, kept, dropped))
	require.NoError(t, f.Erase(t.Context(), nil))
	require.Len(t, f.findText(dropped), len(f.cluster.Stores))
	f.execute(fmt.Sprintf("INSERT INTO customers VALUES (4, '%s')", recent))
	f.execute("DELETE FROM customers WHERE id IN (1, 4); UPDATE customers SET email = NULL WHERE id = 2")
	f.execute("DROP TABLE leads")
	require.NoError(t, f.Erase(t.Context(), nil))
	for _, text := range []string{settled, recent, replaced, dropped} {
		require.Empty(t, f.findText(text), text)
	}
	rows, _ := f.connection.Query(t.Context(), "SELECT email FROM customers WHERE email IS NOT NULL")
	emails, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(t, err)
	require.Equal(t, []string{kept}, emails)
}

func TestEraseFailsWhileAStoreWithoutReplicasIsDown(t *testing.T) {
	f := newFixture(t, "--gc-delay=100ms", "--repair-delay=1s")
	// The first store shares its zone with the fourth, so its silence is no zone outage.
	store := f.cluster.Stores[0]
	storeIDs, err := f.FindStores(t.Context(), []string{store.Address})
	require.NoError(t, err)
	store.Kill()
	f.waitUntil(func(status *admin.Status) bool {
		for _, group := range status.Groups {
			if slices.Contains(group.StoreIDs, storeIDs[0]) {
				return false
			}
		}
		return true
	})
	require.ErrorContains(t, f.Erase(t.Context(), nil), fmt.Sprintf("store %d may still hold deleted rows", storeIDs[0]))
	require.NoError(t, f.Decommission(t.Context(), storeIDs, nil))
	require.NoError(t, f.Erase(t.Context(), nil))
}

func TestSettledKeysStayUniqueAndADroppedTableFreesItsFiles(t *testing.T) {
	f := newSettledFixture(t)
	f.execute("DELETE FROM items WHERE id % 2 = 1")
	require.NoError(t, f.Erase(t.Context(), nil))
	// The second attempt finds the pages cached.
	for range 2 {
		_, err := f.connection.Exec(t.Context(), "INSERT INTO items (id) SELECT generate_series(1, 3999, 2) UNION ALL SELECT 3000")
		require.ErrorContains(t, err, "23505")
	}
	f.execute("INSERT INTO items (id) SELECT generate_series(1, 3999, 2)")
	require.NoError(t, f.Scatter(t.Context(), "items", nil))
	f.requireIntact()
	f.execute("DROP TABLE items")
	require.Eventually(t, func() bool {
		paths, err := filepath.Glob(filepath.Join(f.cluster.DataDirectory, "*/data/segments/*"))
		return err == nil && len(paths) == 0
	}, testTimeout, 100*time.Millisecond)
}
