package pgcatalog

import (
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

var statementsRelation = newSessionRelation(`dbid oid 1, toplevel bool t, queryid int8, query text, calls int8, total_exec_time float8, mean_exec_time float8,
	max_exec_time float8, rows int8, keys_read int8`, listStatements, describeStatement)

func listStatements(ctx *expr.Context) ([]*metapb.StatementStatistics, error) {
	const maxStatementBytes = 1280
	if err := ctx.Retain(maxStatementBytes * metapb.MaxStatementCount); err != nil {
		return nil, err
	}
	return ctx.Session.(Source).ListStatements(false)
}

func newMilliseconds(nanoseconds int64) types.Datum {
	return types.NewFloat(float64(nanoseconds) / float64(time.Millisecond))
}

func describeStatement(s *metapb.StatementStatistics) row {
	return row{
		"queryid": newInt(int64(s.QueryId)), "query": types.NewText(s.Query), "calls": newInt(s.CallCount), "rows": newInt(s.RowCount), "keys_read": newInt(s.KeyCount),
		"total_exec_time": newMilliseconds(s.TotalNanoseconds), "mean_exec_time": newMilliseconds(s.TotalNanoseconds / s.CallCount),
		"max_exec_time": newMilliseconds(s.MaxNanoseconds),
	}
}

func newResetCall(_ *Objects, name string, arguments []expr.Expr) (expr.Expr, error) {
	return expr.NewVolatileCall(name, types.TimestampTZ, nil, arguments, func(ctx *expr.Context, _ []types.Datum) (types.Datum, error) {
		_, err := ctx.Session.(Source).ListStatements(true)
		return newInt(ctx.StatementTime), err
	})
}

// listMeasuredIndexes returns the indexes whose sizes the named function adds up. The primary index is the table.
func (o object) listMeasuredIndexes(functionName string) []*catalog.Index {
	switch indexes := o.table.Indexes; {
	case o.index != nil:
		return []*catalog.Index{o.index}
	case len(indexes) == 0 || functionName == "pg_total_relation_size":
		return indexes
	case functionName == "pg_indexes_size":
		return indexes[1:]
	default:
		return indexes[:1]
	}
}

func (o *Objects) newSizeCall(name string, arguments []expr.Expr) (_ expr.Expr, err error) {
	if len(arguments) > 0 {
		arguments[0], err = NewOIDCast(types.RegClass, arguments[0])
	}
	if err != nil {
		return nil, err
	}
	return expr.NewVolatileCall(name, types.Int8, []types.Type{types.OID}, arguments, func(ctx *expr.Context, values []types.Datum) (types.Datum, error) {
		relation, isFound := o.byOID[values[0].Int()]
		if !isFound {
			return types.Null, nil
		}
		sizes, err := ctx.Session.(Source).GetIndexSizes()
		var byteCount uint64
		for _, index := range relation.listMeasuredIndexes(name) {
			byteCount += sizes[index.ID]
		}
		return newInt(int64(byteCount)), err
	})
}
