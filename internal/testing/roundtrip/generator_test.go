package roundtrip

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// placeholderPattern matches <kind>, <kind2> for another of the same kind, and <'kind> for its SQL as a string literal.
var placeholderPattern = regexp.MustCompile(`<('?)([a-z_]+)([0-9]?)>`)

// missingObject replaces a placeholder for which no object exists.
const missingObject = "missing"

// generator runs random statements. It takes their objects from the catalog, so it needs no model of the schema.
type generator struct {
	*sqltest.Client
	t      *testing.T
	random *rand.Rand
	// namePrefix keeps the names of two generators apart.
	namePrefix string
	// history has the statements that have succeeded.
	history []string
}

func pickOne[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

func quoteLiteral(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// runTemplates runs count statements. Many fail, since nothing makes their parts fit each other.
func (g *generator) runTemplates(templates []string, count int) {
	for range count {
		statement := g.expandTemplate(pickOne(g.random, templates), map[string]string{})
		if strings.Contains(statement, missingObject) {
			continue
		}
		_, code := queryRows(g.t, g.Client, statement)
		require.Contains(g.t, []int{0, 5}, len(code), "%s: %s", statement, code)
		require.NotEqual(g.t, "XX000", code, "%s, after: %q", statement, g.history)
		if code == "" {
			g.history = append(g.history, statement)
		}
	}
}

// expandTemplate replaces the placeholders. Equal ones get the same value, which choices records.
func (g *generator) expandTemplate(template string, choices map[string]string) string {
	return placeholderPattern.ReplaceAllStringFunc(template, func(placeholder string) string {
		parts := placeholderPattern.FindStringSubmatch(placeholder)
		kind, key := parts[2], parts[2]+parts[3]
		if _, isChosen := choices[key]; !isChosen {
			choices[key] = g.chooseValue(kind, choices)
		}
		if parts[1] != "" {
			return quoteLiteral(choices[key])
		}
		return choices[key]
	})
}

func (g *generator) chooseValue(kind string, choices map[string]string) string {
	switch kind {
	case "name":
		return pgx.Identifier{g.namePrefix + pickOne(g.random, names)}.Sanitize()
	case "text":
		return quoteLiteral(pickOne(g.random, texts))
	case "row":
		return g.generateRow(g.expandTemplate("<'table>", choices))
	}
	if alternatives, isFragment := fragments[kind]; isFragment {
		return g.expandTemplate(pickOne(g.random, alternatives), choices)
	}
	require.Contains(g.t, objectQueries, kind)
	return g.chooseRow(g.expandTemplate(objectQueries[kind], choices))
}

// chooseRow returns one value of query, or missingObject.
func (g *generator) chooseRow(query string) string {
	rows, _ := queryRows(g.t, g.Client, query+" ORDER BY 1")
	if len(rows) == 0 {
		return missingObject
	}
	return pickOne(g.random, rows)[0]
}

// generateRow returns a value for each column of the table that the literal names.
func (g *generator) generateRow(tableLiteral string) string {
	columns, _ := queryRows(g.t, g.Client, `SELECT typname, typtype, atttypid FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
		WHERE attrelid = `+tableLiteral+`::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum`)
	values := make([]string, len(columns))
	for i, column := range columns {
		switch alternatives := valuesByType[column[0]]; {
		case g.random.IntN(5) == 0:
			values[i] = "DEFAULT"
		case column[1] == "e":
			values[i] = g.chooseRow("SELECT quote_literal(enumlabel) FROM pg_enum WHERE enumtypid = " + column[2])
		case alternatives == nil:
			values[i] = "DEFAULT"
		default:
			values[i] = g.expandTemplate(pickOne(g.random, alternatives), map[string]string{})
		}
	}
	return strings.Join(values, ", ")
}
