package migrate

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

const (
	// spellingBatchBytes counts the lines of a batch, and changeOverheadBytes for each.
	spellingBatchBytes = 4 << 20
	// isPlainTypeQuery excludes the types whose input can run the CHECK of a domain, which any role can have written.
	isPlainTypeQuery = `SELECT typnamespace = 'pg_catalog'::regnamespace OR typtype = 'b' AND typcategory <> 'A' FROM pg_type WHERE oid = $1::text::regtype`
	// spellingsQuery takes a type, and gives the source's spelling of each value in $1 that has another.
	spellingsQuery = `SELECT coalesce(json_object_agg(value, spelling), '{}')
		FROM unnest($1::text[]) value, format('%%s', value::%s) spelling WHERE spelling <> value`
)

// matchSpellings sets t.respelledTypes. A column that became text keeps the spelling of the application, such as a
// macaddr in upper case, whereas the source prints its own.
func (s *session) matchSpellings(ctx context.Context, t *table, copiedColumns []column) error {
	t.respelledTypes = map[int]string{}
	for _, c := range t.SourceColumns {
		typeName, index := cmp.Or(c.BaseType, c.Type), slices.Index(listColumnNames(t.Columns), c.Name)
		if typeName == "text" || !slices.Contains(copiedColumns, column{c.Name, "text"}) || index < 0 {
			continue
		}
		if isPlain, err := queryValue[bool](ctx, s.source, isPlainTypeQuery, typeName); err != nil {
			return err
		} else if isPlain {
			t.respelledTypes[index] = typeName
		}
	}
	return nil
}

// visitTargetLines passes the rows of t in the target to visit, in the spelling of the source.
func (c *comparer) visitTargetLines(ctx context.Context, t *table, visit lineVisitor) (rowCount int64, err error) {
	if len(t.respelledTypes) == 0 {
		return c.target.copyRows(ctx, visit, t.formatTargetQuery())
	}
	var rows [][][]byte
	var sizeBytes int
	var conversionError error
	flushRows := func() {
		for index, typeName := range t.respelledTypes {
			conversionError = cmp.Or(conversionError, c.respellColumn(ctx, rows, index, typeName))
		}
		for _, fields := range rows {
			visit(bytes.Join(fields, []byte("\t")))
		}
		rows, sizeBytes = nil, 0
	}
	rowCount, err = c.target.copyRows(ctx, lineVisitor(func(line []byte) {
		rows = append(rows, bytes.Split(bytes.Clone(line), []byte("\t")))
		if sizeBytes += len(line) + changeOverheadBytes; sizeBytes >= spellingBatchBytes {
			flushRows()
		}
	}), t.formatTargetQuery())
	flushRows()
	return rowCount, cmp.Or(err, conversionError)
}

// respellColumn replaces the field at index of each row, which is in COPY's text format, by its text as typeName in the source.
func (c *comparer) respellColumn(ctx context.Context, rows [][][]byte, index int, typeName string) error {
	config := newTextConfig(1)
	fieldsByValue := map[string][]*[]byte{}
	for _, fields := range rows {
		if field := string(fields[index]); field != `\N` {
			value := config.SplitHeader(field)[0]
			fieldsByValue[value] = append(fieldsByValue[value], &fields[index])
		}
	}
	var spellings map[string]string
	err := c.source.withConnection(ctx, func(connection *pgx.Conn) (err error) {
		spellings, err = queryValue[map[string]string](ctx, connection, fmt.Sprintf(spellingsQuery, typeName), slices.Collect(maps.Keys(fieldsByValue)))
		if pgerrcode.IsDataException(sqlclient.GetSQLState(err)) {
			return nil // The comparison reports a value that the source cannot hold.
		}
		return err
	})
	formatter := copyformat.NewWriter(config, &types.Environment{})
	for value, spelling := range spellings {
		line, err := formatter.AppendRow(nil, row{types.NewText(spelling)})
		if err != nil {
			return err
		}
		for _, field := range fieldsByValue[value] {
			*field = line[:len(line)-1]
		}
	}
	return err
}

func (t *table) formatTargetQuery() string {
	return "SELECT " + formatColumnNames(t.Columns, "") + " FROM " + t.Name
}
