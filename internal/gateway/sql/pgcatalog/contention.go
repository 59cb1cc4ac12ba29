package pgcatalog

import (
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

var contentionRelation = newCatalogRelation(`relid oid, schemaname text, relname text, indexrelname text, key text, waits int8, total_wait_time float8,
	max_wait_time float8`, listContention, func(_ *Objects, described row) row { return described })

func listContention(objects *Objects, ctx *expr.Context) (rows []row, err error) {
	const maxRowBytes = 1024 + 3*metapb.MaxContendedKeyBytes
	if err := ctx.Retain(maxRowBytes * metapb.MaxContendedKeyCount); err != nil {
		return nil, err
	}
	entries, err := ctx.Session.(Source).ListContention(false)
	for _, entry := range entries {
		if table, index, key := objects.describeKey(ctx, entry.Key); table != nil {
			rows = append(rows, row{
				"relid": newOID(table.ID), "schemaname": types.NewText(table.GetSchemaName()), "relname": types.NewText(table.Name),
				"indexrelname": types.NewText(index.Name), "key": key, "waits": newInt(entry.WaitCount),
				"total_wait_time": newMilliseconds(entry.TotalNanoseconds), "max_wait_time": newMilliseconds(entry.MaxNanoseconds),
			})
		}
	}
	return rows, err
}

// describeKey returns no table if key is in no current index. text is NULL for a whole index, and unless the role may read the table.
func (o *Objects) describeKey(ctx *expr.Context, key []byte) (table *catalog.Table, index *catalog.Index, text types.Datum) {
	if len(key) < encoding.IndexIDLength {
		return nil, nil, text
	}
	source := ctx.Session.(Source)
	for _, numbered := range o.tables {
		table = numbered.Table
		if index = table.FindIndexByID(encoding.GetIndexID(key)); index == nil {
			continue
		}
		if len(key) > encoding.IndexIDLength && o.catalog.CheckAccess(source.GetPrincipal(), numbered.entry, catalog.Select) == nil {
			text = types.NewText(source.FormatKey(table, index, key))
		}
		return table, index, text
	}
	return nil, nil, text
}

func newContentionResetCall(_ *Objects, name string, arguments []expr.Expr) (expr.Expr, error) {
	return expr.NewVolatileCall(name, types.TimestampTZ, nil, arguments, func(ctx *expr.Context, _ []types.Datum) (types.Datum, error) {
		_, err := ctx.Session.(Source).ListContention(true)
		return newInt(ctx.StatementTime), err
	})
}
