package differential

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
)

// A script has one statement per line. A comment at its end can give the values of its parameters,
// separated by |, or say that Ordex must refuse it. Rows are compared in order if the line has ORDER BY
// outside parentheses. A script must drop its tables, since it runs once per protocol.
const (
	parametersMarker  = "; -- parameters: "
	unsupportedMarker = "; -- unsupported"
)

var outerOrderPattern = regexp.MustCompile(`ORDER BY ([^()]|\([^()]*\))*$`)

func runScripts(t *testing.T, both servers) {
	paths, err := filepath.Glob("testdata/*.sql")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			c := newComparer(t, both)
			for current := simpleProtocol; current < protocolCount && len(c.differences) == 0; current++ {
				for line := range strings.Lines(string(data)) {
					line = strings.TrimSpace(line)
					if line != "" && !strings.HasPrefix(line, "--") {
						c.runScriptLine(line, current)
					}
				}
			}
		})
	}
}

func (c *comparer) runScriptLine(line string, current protocol) {
	s := statement{sql: line, protocol: current}
	if sql, parameters, ok := strings.Cut(line, parametersMarker); ok {
		s = statement{sql: sql, parameters: splitValues(strings.ReplaceAll(parameters, "NULL", nullText)), protocol: max(current, preparedText)}
	}
	if strings.HasSuffix(line, unsupportedMarker) {
		if actual := c.executeOn(c.ordex, s); actual.getCode() != pgerrcode.FeatureNotSupported {
			c.addDifference(s, "expected SQLSTATE 0A000", actual, &outcome{})
		}
		return
	}
	rules := expectation{comparesNames: true}
	if outerOrderPattern.MatchString(s.sql) {
		rules.orderedColumnCount = totalOrder
	}
	actual, expected := c.executeOnBoth(s)
	if problem := rules.findDifference(actual, expected); problem != "" {
		c.addDifference(s, problem, actual, expected)
	}
}
