package roundtrip

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

const exhaustedCode = "2200H"

// nextValue is the first value that a sequence gives after the backup and the dump.
type nextValue struct {
	call             string
	value, increment int64
	isExhausted      bool
	// mayBeExhausted reports that no value follows those that a gateway has reserved or that the owning column holds.
	mayBeExhausted bool
}

// takeNextValues advances each sequence that does not cycle.
func takeNextValues(t *testing.T, client *sqltest.Client) (values []nextValue) {
	for _, sequence := range mustQueryRows(t, client, "SELECT "+relationName+", seqincrement, seqmin, seqmax, c.oid FROM"+relations+
		" JOIN pg_sequence ON seqrelid = c.oid WHERE NOT seqcycle") {
		name, increment, bounds, oid := sequence[0], sequence[1], sequence[2]+" AND "+sequence[3], sequence[4]
		isLastQuery := fmt.Sprintf("SELECT 1 FROM %s WHERE is_called AND last_value::numeric + %s NOT BETWEEN %s", name, increment, bounds)
		for _, owner := range mustQueryRows(t, client, "SELECT "+relationName+", quote_ident(attname) FROM"+columnJoins+
			" JOIN pg_depend ON refobjid = c.oid AND refobjsubid = attnum WHERE objid = "+oid+" AND "+isInteger) {
			isLastQuery += fmt.Sprintf(" UNION ALL SELECT 1 FROM %s WHERE %s BETWEEN %s AND %[2]s::numeric + %[4]s NOT BETWEEN %[3]s", owner[0], owner[1], bounds, increment)
		}
		next := nextValue{call: "SELECT nextval(" + quoteLiteral(name) + "::regclass)", increment: parseInteger(t, increment)}
		next.mayBeExhausted = len(mustQueryRows(t, client, isLastQuery)) > 0
		rows, code := queryRows(t, client, next.call)
		if next.isExhausted = code == exhaustedCode; !next.isExhausted {
			require.Empty(t, code, next.call)
			next.value = parseInteger(t, rows[0][0])
		}
		values = append(values, next)
	}
	return values
}

func parseInteger(t *testing.T, text string) int64 {
	value, err := strconv.ParseInt(text, 10, 64)
	require.NoError(t, err)
	return value
}

// assertNextValues requires that no value repeats. A restore may skip those that a gateway had reserved or that a column holds.
func assertNextValues(t *testing.T, client *sqltest.Client, expected []nextValue) {
	for _, next := range expected {
		rows, code := queryRows(t, client, next.call)
		if next.isExhausted || next.mayBeExhausted && code != "" {
			assert.Equal(t, exhaustedCode, code, next.call)
		} else if assert.Empty(t, code, next.call) {
			distance := parseInteger(t, rows[0][0]) - next.value
			assert.True(t, distance%next.increment == 0 && distance/next.increment >= 0, "%s gave %s, but %d in the source", next.call, rows[0][0], next.value)
		}
	}
}
