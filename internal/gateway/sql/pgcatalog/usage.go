package pgcatalog

import (
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/usage"
)

var (
	indexUsageRelation = newUsageRelation("indexrelid oid, schemaname text, relname text, indexrelname text, idx_scan int8, idx_tup_read int8", describeIndexUsage)
	tableUsageRelation = newUsageRelation(`schemaname text, relname text, seq_scan int8, seq_tup_read int8, idx_scan int8, idx_tup_fetch int8,
		n_tup_ins int8, n_tup_upd int8, n_tup_del int8, n_live_tup int8`, describeTableUsage)
)

func newUsageRelation(columns string, describe func(*numberedTable, map[uint32]*metapb.IndexUsage) []row) *Relation {
	listRows := func(objects *Objects, ctx *expr.Context) (rows []row, err error) {
		const maxRowBytes = 1024
		counts, err := ctx.Session.(Source).ListUsage(false)
		if err != nil {
			return nil, err
		}
		for _, table := range objects.tables {
			if len(table.Indexes) == 0 {
				continue
			}
			for _, described := range describe(table, counts) {
				if err := ctx.Retain(maxRowBytes); err != nil {
					return nil, err
				}
				described["relid"], described["schemaname"], described["relname"] = newOID(table.ID), types.NewText(table.GetSchemaName()), types.NewText(table.Name)
				rows = append(rows, described)
			}
		}
		return rows, nil
	}
	return newCatalogRelation("relid oid, "+columns, listRows, func(_ *Objects, described row) row { return described })
}

func describeIndexUsage(table *numberedTable, counts map[uint32]*metapb.IndexUsage) (rows []row) {
	for _, o := range listIndexes(table) {
		rows = append(rows, row{
			"indexrelid": newInt(o.getOID()), "indexrelname": types.NewText(o.getName()),
			"idx_scan": newInt(counts[o.index.ID].GetCount(usage.Scans)), "idx_tup_read": newInt(counts[o.index.ID].GetCount(usage.ScannedKeys)),
		})
	}
	return rows
}

func describeTableUsage(table *numberedTable, counts map[uint32]*metapb.IndexUsage) []row {
	var scanCount, rowCount int64
	for _, index := range table.Indexes {
		scanCount += counts[index.ID].GetCount(usage.Scans)
	}
	if table.Statistics != nil {
		rowCount = int64(table.Statistics.RowCount)
	}
	primary := counts[table.GetPrimaryIndex().ID]
	return []row{{
		"seq_scan": newInt(primary.GetCount(usage.TableScans)), "seq_tup_read": newInt(primary.GetCount(usage.TableScanRows)),
		"idx_scan": newInt(scanCount), "idx_tup_fetch": newInt(primary.GetCount(usage.ScannedKeys) + primary.GetCount(usage.FetchedRows)),
		"n_tup_ins": newInt(primary.GetCount(usage.InsertedRows)), "n_tup_upd": newInt(primary.GetCount(usage.UpdatedRows)),
		"n_tup_del": newInt(primary.GetCount(usage.DeletedRows)), "n_live_tup": newInt(rowCount),
	}}
}

func newUsageResetCall(_ *Objects, name string, arguments []expr.Expr) (expr.Expr, error) {
	return expr.NewVolatileCall(name, types.Void, nil, arguments, func(ctx *expr.Context, _ []types.Datum) (types.Datum, error) {
		_, err := ctx.Session.(Source).ListUsage(true)
		return types.NewText(""), err
	})
}
