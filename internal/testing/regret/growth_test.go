package regret

import (
	"cmp"
	"encoding/json"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// testdata/growth.sql has three paragraphs: the schema, the statements that insert tenth number PART, and pages that
// select only rows of tenth 0.
func TestPagesCostAsMuchInTenfoldTables(t *testing.T) {
	t.Parallel()
	const maxGrowth = 1.2
	script, err := os.ReadFile("testdata/growth.sql")
	require.NoError(t, err)
	paragraphs := strings.Split(strings.TrimSpace(string(script)), "\n\n")
	client := sqltest.Connect(t, sqltest.StartCluster(t, "--disable-hot-cache").DSNs[0])
	// The order in which concurrent replies arrive can add a round trip, so the least of several executions counts.
	explainQuery := func(sql string) exec.Explanation {
		var all []exec.Explanation
		for range 8 {
			var one []exec.Explanation
			require.NoError(t, json.NewDecoder(strings.NewReader(client.MustRun("EXPLAIN (ANALYZE, FORMAT JSON) "+sql))).Decode(&one))
			all = append(all, one...)
		}
		return slices.MinFunc(all, func(a, b exec.Explanation) int {
			return cmp.Or(a.RoundTripCount-b.RoundTripCount, a.KeyCount-b.KeyCount)
		})
	}
	client.MustRun(paragraphs[0])
	client.MustRun(strings.ReplaceAll(paragraphs[1], "PART", "0"))
	client.MustRun("ANALYZE")
	before := map[string]exec.Explanation{}
	for sql := range strings.SplitSeq(paragraphs[2], "\n") {
		before[sql] = explainQuery(sql)
	}
	for part := 1; part < 10; part++ {
		client.MustRun(strings.ReplaceAll(paragraphs[1], "PART", strconv.Itoa(part)))
	}
	client.MustRun("ANALYZE")
	for sql, small := range before {
		large := explainQuery(sql)
		t.Logf("keys %d to %d, round trips %d to %d: %s", small.KeyCount, large.KeyCount, small.RoundTripCount, large.RoundTripCount, sql)
		if float64(large.KeyCount) >= maxGrowth*float64(small.KeyCount) || float64(large.RoundTripCount) >= maxGrowth*float64(small.RoundTripCount) {
			t.Errorf("%s\nand after the growth\n%s", strings.Join(small.FormatLines(), "\n"), strings.Join(large.FormatLines(), "\n"))
		}
	}
}
