package pgcatalog

import (
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// RecordFunction is a function that returns rows with several columns.
type RecordFunction struct {
	Columns []Column
	// parameters has requiredCount types that a call must give. If isVariadic is set, any number of texts follow.
	parameters             []types.Type
	requiredCount          int
	isVariadic, isVolatile bool
	// visitRows gets NULL for each omitted parameter.
	visitRows func(objects *Objects, ctx *expr.Context, arguments []types.Datum, visit func(fields ...types.Datum) error) error
}

// partitionTreeFunction has no rows, since no table is partitioned.
var partitionTreeFunction = &RecordFunction{
	Columns: parseColumns("relid oid, parentrelid oid, isleaf bool, level int4"), parameters: []types.Type{types.RegClass.GetType()}, requiredCount: 1,
	visitRows: func(*Objects, *expr.Context, []types.Datum, func(...types.Datum) error) error { return nil },
}

// FindRecordFunction returns the function with the name, or nil.
func FindRecordFunction(name string) *RecordFunction {
	switch name {
	case "pg_get_publication_tables":
		return publicationTablesFunction
	case "pg_partition_tree":
		return partitionTreeFunction
	case "pg_create_logical_replication_slot":
		return createSlotFunction
	case "pg_replication_slot_advance":
		return advanceSlotFunction
	case "ordex_last_recovery":
		return lastRecoveryFunction
	case "pg_logical_slot_get_binary_changes", "pg_logical_slot_peek_binary_changes":
		return newSlotChangesFunction(strings.Contains(name, "_get_"))
	}
	return nil
}

// NewCall returns an array with an element for each row: the bytes of an array of its fields or, if isWhole is set, of its text form.
// hasVariadicArray reports that the last argument has the keyword VARIADIC.
func (f *RecordFunction) NewCall(objects *Objects, name string, arguments []expr.Expr, hasVariadicArray, isWhole bool) (expr.Expr, error) {
	parameters := slices.Clone(f.parameters[:min(max(len(arguments), f.requiredCount), len(f.parameters))])
	if hasVariadicArray = hasVariadicArray && f.isVariadic; hasVariadicArray {
		parameters = append(parameters, types.Text.Array())
	}
	for f.isVariadic && !hasVariadicArray && len(parameters) < len(arguments) {
		parameters = append(parameters, types.Text)
	}
	newCall := expr.NewSessionCall
	if f.isVolatile {
		newCall = expr.NewVolatileListCall
	}
	return newCall(name, types.Bytea.Array(), parameters, arguments, func(ctx *expr.Context, values []types.Datum) (types.Datum, error) {
		values = append(slices.Clone(values), make([]types.Datum, max(len(f.parameters)-len(values), 0))...)
		if last := len(values) - 1; hasVariadicArray {
			values = slices.AppendSeq(values[:last], values[last].Elements())
		}
		var records []types.Datum
		totalBytes := 0
		err := f.visitRows(objects, ctx, values, func(fields ...types.Datum) error {
			const recordOverheadBytes = 32
			if isWhole {
				fields = []types.Datum{types.NewText(f.formatRecord(fields))}
			}
			record := types.NewArray(fields).Bytes()
			records, totalBytes = append(records, types.NewBytes(record)), totalBytes+len(record)+recordOverheadBytes
			return ctx.Reserve(2 * totalBytes)
		})
		return types.NewArray(records), err
	})
}

// formatRecord returns PostgreSQL's text form of a composite value.
func (f *RecordFunction) formatRecord(fields []types.Datum) string {
	texts := make([]string, len(fields))
	for i, field := range fields {
		if field.IsNull() {
			continue
		}
		if texts[i] = types.FormatText(f.Columns[i].Type, field); texts[i] == "" || strings.ContainsAny(texts[i], "\"\\(), \t\n\r") {
			texts[i] = `"` + strings.NewReplacer(`"`, `""`, `\`, `\\`).Replace(texts[i]) + `"`
		}
	}
	return "(" + strings.Join(texts, ",") + ")"
}
