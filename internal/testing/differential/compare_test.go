package differential

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
)

// comparer sends statements to both servers, and reports the shortest differences when the test ends.
type comparer struct {
	t               *testing.T
	ordex, postgres *pgconn.PgConn
	// history holds the statements that changed state, to reproduce a difference.
	history     []string
	differences []string
}

func newComparer(t *testing.T, both servers) *comparer {
	c := &comparer{t: t, ordex: connect(t, both.ordex.DSNs[0]), postgres: connect(t, both.postgresDSN)}
	t.Cleanup(c.reportDifferences)
	return c
}

func (c *comparer) reportDifferences() {
	if len(c.differences) == 0 {
		return
	}
	const maxReportCount = 4
	path := filepath.Join(c.t.ArtifactDir(), "history.sql")
	require.NoError(c.t, os.WriteFile(path, []byte(strings.Join(c.history, "\n")), 0o644))
	slices.SortFunc(c.differences, func(left, right string) int {
		return cmp.Compare(strings.IndexByte(left, '\n'), strings.IndexByte(right, '\n'))
	})
	c.t.Errorf("%d differences (with -artifacts, %s has the history); the shortest:\n%s",
		len(c.differences), path, strings.Join(c.differences[:min(len(c.differences), maxReportCount)], "\n"))
}

func (c *comparer) executeOn(connection *pgconn.PgConn, s statement) *outcome {
	result, err := execute(c.t.Context(), connection, s)
	require.NoError(c.t, err, "%s", s)
	return result
}

func (c *comparer) executeOnBoth(s statement) (actual, expected *outcome) {
	return c.executeOn(c.ordex, s), c.executeOn(c.postgres, s)
}

// prepareState runs a statement that must succeed on the connections.
func (c *comparer) prepareState(sql string, connections ...*pgconn.PgConn) {
	c.history = append(c.history, sql+";")
	for _, connection := range connections {
		require.Nil(c.t, c.executeOn(connection, statement{sql: sql}).failure, "%s", sql)
	}
}

func (c *comparer) addDifference(s statement, problem string, actual, expected *outcome) {
	difference := fmt.Sprintf("%s\n  %s\n    ordex:    %s\n    postgres: %s", s, problem, actual, expected)
	c.differences = append(c.differences, difference)
	c.history = append(c.history, "/* "+difference+" */")
}

// expectation says how much freedom SQL leaves to a result.
type expectation struct {
	// orderedColumnCount is the number of leading columns that the rows are sorted by, or totalOrder.
	orderedColumnCount int
	// mayPickEqualValue is set if either of two equal values, such as 1.0 and 1.00, is right.
	mayPickEqualValue bool
	// candidates is the result without LIMIT and OFFSET, if those may pick any of tied rows.
	candidates    *outcome
	comparesNames bool
}

const totalOrder = -1

// findDifference returns what is wrong with actual, or "".
func (e expectation) findDifference(actual, expected *outcome) string {
	switch {
	case isDateTimeSyntaxError(actual) && isDateTimeSyntaxError(expected):
		return ""
	case actual.getCode() != expected.getCode():
		return "the SQLSTATEs differ"
	case expected.failure != nil:
		return ""
	case !slices.Equal(actual.parameterTypes, expected.parameterTypes):
		return "the parameter types differ"
	case !slices.Equal(actual.getColumnTypes(e.comparesNames), expected.getColumnTypes(e.comparesNames)):
		return "the columns differ"
	case actual.tag != expected.tag || len(actual.rows) != len(expected.rows):
		return "the command tags or row counts differ"
	}
	columnCount, keyCount, isKeyCanonical := len(expected.columns), e.orderedColumnCount, true
	if keyCount == totalOrder {
		keyCount, isKeyCanonical = columnCount, e.mayPickEqualValue
	}
	expectedKeys := encodeRows(expected, keyCount, isKeyCanonical)
	for index, key := range encodeRows(actual, keyCount, isKeyCanonical) {
		if key != expectedKeys[index] {
			return fmt.Sprintf("row %d differs: %.50q, expected %.50q", index, actual.rows[index], expected.rows[index])
		}
	}
	available := map[string]int{}
	for _, row := range encodeRows(cmp.Or(e.candidates, expected), columnCount, e.mayPickEqualValue) {
		available[row]++
	}
	for index, row := range encodeRows(actual, columnCount, e.mayPickEqualValue) {
		available[row]--
		if available[row] < 0 {
			return fmt.Sprintf("row %d is unexpected or duplicated: %.50q", index, actual.rows[index])
		}
	}
	return ""
}

// isDateTimeSyntaxError recognizes the two SQLSTATEs between which the servers may choose
// differently for text that is not a date or time at all, as docs/sql.md says.
func isDateTimeSyntaxError(result *outcome) bool {
	return result.getCode() == pgerrcode.InvalidDatetimeFormat ||
		result.getCode() == pgerrcode.DatetimeFieldOverflow && strings.HasPrefix(result.failure.Message, "date/time field value")
}

// encodeRows returns one string for the first columnCount columns of each row. If isCanonical,
// values that SQL considers equal give the same string.
func encodeRows(result *outcome, columnCount int, isCanonical bool) []string {
	encoded := make([]string, len(result.rows))
	for rowIndex, row := range result.rows {
		values := slices.Clone(row[:columnCount])
		for index, text := range values {
			column := result.columns[index]
			dataType, _ := types.LookupOID(column.DataTypeOID, -1)
			if !isCanonical || text == nullText {
				continue
			}
			if value, err := types.GetInputFunc(dataType, types.Format(column.Format))([]byte(text), &types.Environment{}); err == nil {
				values[index] = string(encoding.KeyColumn{Type: dataType}.Append(nil, value))
			}
		}
		encoded[rowIndex] = fmt.Sprintf("%q", values)
	}
	return encoded
}
