package differential

import (
	"cmp"
	"encoding/json"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// pageBoundPattern matches the comment with which testdata/pages.txt bounds the work of a query.
var pageBoundPattern = regexp.MustCompile(`^(.*); -- keys: (\d+)(?:, round trips: (\d+))?(?:, step: (.+))?$`)

// runPages checks the rows of queries for which a poor plan reads far too much, and the keys that they read.
func runPages(t *testing.T, both servers) {
	data, err := os.ReadFile("testdata/pages.txt")
	require.NoError(t, err)
	// Keys that the gateway's cache serves would not be counted, and those of a hedged read could be counted twice.
	c := newComparer(t, servers{ordex: sqltest.StartCluster(t, "--disable-hot-cache", "--hedge-delay=1m"), postgresDSN: both.postgresDSN})
	for line := range strings.SplitSeq(string(data), "\n") {
		if line == "" || strings.HasPrefix(line, "--") {
			continue
		}
		if match := pageBoundPattern.FindStringSubmatch(line); match != nil {
			c.checkWork(match[1], match[2], cmp.Or(match[3], "1000000"), match[4])
		}
		c.runScriptLine(line, simpleProtocol)
	}
}

func (c *comparer) checkWork(sql, maxKeyCount, maxRoundTripCount, expectedStep string) {
	result := c.executeOn(c.ordex, statement{sql: "EXPLAIN (ANALYZE, FORMAT JSON) " + sql})
	if !assert.Nil(c.t, result.failure, sql) {
		return
	}
	var explanations []exec.Explanation
	require.NoError(c.t, json.Unmarshal([]byte(result.rows[0][0]), &explanations))
	actual := explanations[0]
	keyLimit, _ := strconv.Atoi(maxKeyCount)
	roundTripLimit, _ := strconv.Atoi(maxRoundTripCount)
	planText := strings.Join(actual.FormatLines(), "\n")
	if actual.KeyCount == 0 || actual.KeyCount > keyLimit || actual.RoundTripCount > roundTripLimit || !strings.Contains(planText, expectedStep) {
		c.t.Errorf("%s\nreads %d keys in %d round trips:\n%s", sql, actual.KeyCount, actual.RoundTripCount, planText)
	}
}
