package migrate

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

const (
	spellingBatchLength = 10_000
	// isPlainTypeQuery excludes the types whose input can run the CHECK of a domain, which any role can have written.
	isPlainTypeQuery = `SELECT typnamespace = 'pg_catalog'::regnamespace OR typtype = 'b' AND typcategory <> 'A' FROM pg_type WHERE oid = $1::text::regtype`
	// spellingsQuery takes a type, and gives the source's spelling of each value in $1 that has another.
	spellingsQuery = `SELECT coalesce(json_object_agg(value, spelling), '{}')
		FROM unnest($1::text[]) value, format('%%s', value::%s) spelling WHERE spelling <> value`
)

// matchSpellings sets t.targetExpressions. A column that became text keeps the spelling of the application, such as a
// macaddr in upper case, whereas the source prints its own.
func (s *session) matchSpellings(ctx context.Context, t *table, copiedColumns []column) error {
	t.targetExpressions = map[string]string{}
	for _, c := range t.SourceColumns {
		typeName := cmp.Or(c.BaseType, c.Type)
		if typeName == "text" || !slices.Contains(copiedColumns, column{c.Name, "text"}) || !slices.Contains(listColumnNames(t.Columns), c.Name) {
			continue
		}
		if isPlain, err := queryValue[bool](ctx, s.source, isPlainTypeQuery, typeName); err != nil {
			return err
		} else if !isPlain {
			continue
		}
		name := quoteName(c.Name)
		spellings, err := s.listSpellings(ctx, fmt.Sprintf("SELECT %[1]s::text FROM %[2]s WHERE %[1]s IS NOT NULL", name, t.Name), typeName)
		if err != nil {
			return err
		}
		if len(spellings) > 0 {
			encoded, _ := json.Marshal(spellings) // It cannot fail for strings.
			t.targetExpressions[c.Name] = fmt.Sprintf("coalesce(%s::jsonb ->> %[2]s::text, %[2]s::text)", sqlclient.QuoteText(string(encoded)), name)
		}
	}
	return nil
}

// listSpellings maps the results of query in the target to their text as typeName in the source, where that differs.
func (s *session) listSpellings(ctx context.Context, query, typeName string) (map[string]string, error) {
	spellings := map[string]string{}
	var values []string
	convertValues := func() error {
		converted, err := queryValue[map[string]string](ctx, s.source, fmt.Sprintf(spellingsQuery, typeName), values)
		maps.Copy(spellings, converted)
		if values = values[:0]; pgerrcode.IsDataException(sqlclient.GetSQLState(err)) {
			return nil // The comparison reports a value that the source cannot hold.
		}
		return err
	}
	err := visitRows(ctx, s.target, query, nil, func(found row) error {
		if values = append(values, strings.Clone(found[0].Text())); len(values) < spellingBatchLength {
			return nil
		}
		return convertValues()
	})
	if err != nil {
		return nil, err
	}
	return spellings, convertValues()
}

// formatTargetQuery returns the query for the rows of t in the target, in the spelling of the source.
func (t *table) formatTargetQuery() string {
	var expressions []string
	for _, c := range t.Columns {
		expressions = append(expressions, cmp.Or(t.targetExpressions[c.Name], quoteName(c.Name)))
	}
	return "SELECT " + strings.Join(expressions, ", ") + " FROM " + t.Name
}
