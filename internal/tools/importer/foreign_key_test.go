package importer

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const childDefinition = `CREATE TABLE @_parents (id int PRIMARY KEY); INSERT INTO @_parents VALUES (1), (2), (3);
	CREATE TABLE @ (id int PRIMARY KEY, parent_id int REFERENCES @_parents, sibling_id int REFERENCES @)`

func testForeignKeys(t *testing.T, c *cluster.Cluster) {
	f := newFixture(t, c, childDefinition)
	for content, expected := range map[string]string{"1,1,\n2,9,\n": "Key (parent_id)=(9) is not present", "1,1,7\n": "Key (sibling_id)=(7) is not present"} {
		require.ErrorContains(t, f.importContents(content), expected)
		f.expect("SELECT count(*) FROM @", "0")
	}
	// This deletion finds no child, since the rows are not published yet.
	f.MustRun(f.expand("BEGIN; DELETE FROM @_parents WHERE id = 1"))
	require.NoError(t, f.importContents("1,1,2\n2,,1\n"))
	f.expect("COMMIT", "ERROR 40001")
	f.expect("DELETE FROM @_parents WHERE id = 1", "ERROR 23503")
	f.expect("SELECT count(*) FROM @", "2")
}

// A deletion commits at another time during each import. Exactly one of the two may succeed.
func testRemovedParent(t *testing.T, c *cluster.Cluster) {
	f := newFixture(t, c, childDefinition)
	var content strings.Builder
	for id := range 5000 {
		fmt.Fprintf(&content, "%d,1,%[1]d\n", id)
	}
	input, err := f.scanContents(content.String())
	require.NoError(t, err)
	for attempt := range 12 {
		f.MustRun(f.expand("TRUNCATE @; INSERT INTO @_parents VALUES (1) ON CONFLICT DO NOTHING"))
		var deleting sync.WaitGroup
		var deletion string
		f.options.OnSent = sync.OnceFunc(func() {
			deleting.Go(func() {
				time.Sleep(time.Duration(attempt*attempt) * 2 * time.Millisecond)
				deletion = f.Run(f.expand("DELETE FROM @_parents WHERE id = 1"))
			})
		})
		_, err := Run(t.Context(), f.options, input)
		deleting.Wait()
		require.Contains(t, []string{"DELETE 1/23503", "ERROR 23503/"}, deletion+"/"+sqltest.GetCode(err))
	}
}
