package pgcatalog

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// function is a catalog function. Its result is NULL if its first argument is.
type function struct {
	result types.Type
	// parameters has the types of all arguments, of which all but the first are optional.
	parameters []types.Type
	evaluate   func(objects *Objects, values []types.Datum) types.Datum
}

func newConstantFunction(result types.Type, value types.Datum, parameters ...types.Type) function {
	return function{result, parameters, func(*Objects, []types.Datum) types.Datum { return value }}
}

var functions = map[string]function{
	"pg_table_is_visible":           {types.Bool, []types.Type{types.OID}, isVisible},
	"pg_type_is_visible":            {types.Bool, []types.Type{types.OID}, isVisible},
	"pg_collation_is_visible":       newConstantFunction(types.Bool, types.NewBool(true), types.OID),
	"pg_relation_is_publishable":    {types.Bool, []types.Type{types.OID}, isPublishable},
	"pg_get_replica_identity_index": {types.RegClass.GetType(), []types.Type{types.OID}, findReplicaIdentityIndex},
	"pg_tablespace_location":        newConstantFunction(types.Text, types.NewText(""), types.OID),
	"pg_encoding_to_char":           newConstantFunction(types.Text, types.NewText("UTF8"), types.Int4),
	"pg_last_wal_receive_lsn":       newConstantFunction(types.LSN, types.Null),
	"getdatabaseencoding":           newConstantFunction(types.Text, types.NewText("UTF8")),
	"pg_char_to_encoding":           {types.Int4, []types.Type{types.Text}, findEncodingID},
	"pg_get_userbyid": {types.Text, []types.Type{types.OID}, func(objects *Objects, values []types.Datum) types.Datum {
		return types.NewText(cmp.Or(getRoleName(objects.catalog, ConvertOIDToID(values[0].Int())), fmt.Sprintf("unknown (OID=%d)", values[0].Int())))
	}},
	"obj_description": {types.Text, []types.Type{types.OID, types.Text}, getObjectComment},
	"col_description": {types.Text, []types.Type{types.OID, types.Int4}, getColumnComment},
	"pg_get_viewdef":  {types.Text, []types.Type{types.OID, types.Bool}, formatView},
	// Ordex keeps no comments on roles and databases, and no extended statistics.
	"shobj_description":               newConstantFunction(types.Text, types.Null, types.OID, types.Text),
	"pg_get_statisticsobjdef_columns": newConstantFunction(types.Text, types.Null, types.OID),
	"pg_size_pretty":                  {types.Text, []types.Type{types.Int8}, formatSize},
	// Expressions are stored as text.
	"pg_get_expr":            {types.Text, []types.Type{types.Text, types.OID, types.Bool}, func(_ *Objects, values []types.Datum) types.Datum { return values[0] }},
	"pg_get_indexdef":        {types.Text, []types.Type{types.OID, types.Int4, types.Bool}, formatIndex},
	"pg_get_constraintdef":   {types.Text, []types.Type{types.OID, types.Bool}, formatConstraint},
	"format_type":            {types.Text, []types.Type{types.OID, types.Int4}, formatType},
	"pg_get_serial_sequence": {types.Text, []types.Type{types.Text, types.Text}, formatSequenceName},
	"quote_ident": {types.Text, []types.Type{types.Text}, func(_ *Objects, values []types.Datum) types.Datum {
		return types.NewText(catalog.QuoteName(values[0].Text()))
	}},
}

// callBuilders has the functions that can fail or need the session.
var callBuilders = map[string]func(objects *Objects, name string, arguments []expr.Expr) (expr.Expr, error){
	"has_table_privilege": (*Objects).newPrivilegeCall, "has_sequence_privilege": (*Objects).newPrivilegeCall, "has_schema_privilege": (*Objects).newPrivilegeCall,
	"pg_table_size": (*Objects).newSizeCall, "pg_relation_size": (*Objects).newSizeCall,
	"pg_indexes_size": (*Objects).newSizeCall, "pg_total_relation_size": (*Objects).newSizeCall,
	"pg_stat_statements_reset": newResetCall,
	"pg_stat_reset":            newUsageResetCall,
	"ordex_contention_reset":   newContentionResetCall,
	"pg_has_role":              (*Objects).newMembershipCall,
	"pg_current_xact_id":       newTransactionNumberCall, "txid_current": newTransactionNumberCall,
	"pg_export_snapshot":       newExportSnapshotCall,
	"pg_drop_replication_slot": newDropSlotCall,
	"pg_current_wal_lsn":       newCurrentLSNCall, "pg_current_wal_flush_lsn": newCurrentLSNCall, "pg_current_wal_insert_lsn": newCurrentLSNCall,
	"format": newFormatCall,
}

func newFormatCall(_ *Objects, _ string, arguments []expr.Expr) (expr.Expr, error) {
	return expr.NewFormatCall(arguments, catalog.QuoteName)
}

// IsFunction reports whether NewCall knows name.
func IsFunction(name string) bool {
	return functions[name].evaluate != nil || callBuilders[name] != nil || getLookupType(name) != types.NoIdentifier
}

// getLookupType returns the result type of a function such as to_regclass.
func getLookupType(functionName string) types.Identifier {
	if typeName, isLookup := strings.CutPrefix(functionName, "to_"); isLookup {
		return types.LookupIdentifier(typeName)
	}
	return types.NoIdentifier
}

// NewCall returns a call of a catalog function.
func (o *Objects) NewCall(name string, arguments []expr.Expr) (expr.Expr, error) {
	if kind := getLookupType(name); kind != types.NoIdentifier {
		return expr.NewSessionCall(name, kind.GetType(), []types.Type{types.Text}, arguments, func(ctx *expr.Context, values []types.Datum) (types.Datum, error) {
			return findOptionalOID(ctx, kind, values[0])
		})
	}
	if build := callBuilders[name]; build != nil {
		return build(o, name, arguments)
	}
	f := functions[name]
	if (name == "pg_get_viewdef" || name == "pg_get_replica_identity_index" || name == "pg_relation_is_publishable") && len(arguments) > 0 {
		oid, err := NewOIDCast(types.RegClass, arguments[0])
		if err != nil {
			return nil, err
		}
		arguments[0] = oid
	}
	parameters := f.parameters[:min(max(len(arguments), 1), len(f.parameters))]
	evaluate := func(values []types.Datum) (types.Datum, error) {
		if len(values) > 0 && values[0].IsNull() {
			return types.Null, nil
		}
		return f.evaluate(o, append(values, types.Null)), nil
	}
	if name != "pg_get_serial_sequence" {
		return expr.NewStableCall(name, f.result, parameters, arguments, evaluate)
	}
	return expr.NewSessionCall(name, f.result, parameters, arguments, func(ctx *expr.Context, values []types.Datum) (types.Datum, error) {
		// The lookup checks the privilege on the schema.
		if _, err := findOptionalOID(ctx, types.RegClass, values[0]); err != nil {
			return types.Null, err
		}
		return evaluate(values)
	})
}

// findEncodingID implements pg_char_to_encoding for the only encoding of a database.
func findEncodingID(_ *Objects, values []types.Datum) types.Datum {
	const utf8ID = 6
	if strings.EqualFold(strings.ReplaceAll(values[0].Text(), "-", ""), "UTF8") {
		return newInt(utf8ID)
	}
	return newInt(-1)
}

func formatSize(_ *Objects, values []types.Datum) types.Datum {
	size, units := float64(values[0].Int()), []string{"bytes", "kB", "MB", "GB", "TB", "PB"}
	for len(units) > 1 && math.Abs(math.Round(size)) >= 10<<10 {
		size, units = size/(1<<10), units[1:]
	}
	return types.NewText(fmt.Sprintf("%.0f %s", math.Round(size), units[0]))
}

func formatView(objects *Objects, values []types.Datum) types.Datum {
	view := catalog.GetView(objects.catalog.GetEntry(ConvertOIDToID(values[0].Int())))
	if view == nil {
		return types.Null
	}
	return types.NewText(" " + objects.catalog.FormatViewQuery(view) + ";")
}

// isVisible reports whether the search path finds the relation or type with the OID.
func isVisible(objects *Objects, values []types.Datum) types.Datum {
	entry, name := objects.catalog.GetEntry(ConvertOIDToID(values[0].Int())), ""
	if relation, isRelation := objects.byOID[values[0].Int()]; isRelation {
		entry, name = relation.table.entry, relation.getName()
	} else if entry != nil {
		name = entry.GetName()
	}
	return types.NewBool(entry == nil || objects.catalog.FormatVisibleName(entry, name) == catalog.QuoteName(name))
}

func formatIndex(objects *Objects, values []types.Datum) types.Datum {
	found, columnNumber := objects.byOID[values[0].Int()], int(values[1].Int())
	switch {
	case found.index == nil:
		return types.Null
	case columnNumber == 0:
		return types.NewText(found.table.FormatIndex(found.index))
	case columnNumber < 0 || columnNumber > len(found.listPositions()):
		return types.NewText("")
	}
	return types.NewText(found.table.FormatIndexedColumn(found.listPositions()[columnNumber-1]))
}

func formatConstraint(objects *Objects, values []types.Datum) types.Datum {
	switch found := objects.findConstraint(values[0].Int()); found.kind {
	case "":
		return types.Null
	case "c":
		check := *found.table.FindCheck(found.name)
		if isPretty := values[1].Bool(); !isPretty {
			// Frameworks match the two parentheses.
			check.Expression = catalog.NewPlainDefinition("(" + found.table.FormatExpression(check.Expression) + ")")
		}
		return types.NewText(found.table.FormatCheck(check))
	case "f":
		key := found.table.references[int(found.oid-found.table.firstCheckOID)-len(found.table.Checks)]
		return types.NewText(key.FormatConstraint(objects.catalog))
	default:
		return types.NewText(found.table.FormatConstraint(found.index))
	}
}

func formatType(objects *Objects, values []types.Datum) types.Datum {
	modifier := int32(-1)
	if !values[1].IsNull() {
		modifier = max(int32(values[1].Int()), -1)
	}
	if dataType, isFound := objects.catalog.LookupType(uint32(values[0].Int()), modifier); isFound && dataType != types.Unknown {
		return types.NewText(objects.catalog.FormatType(dataType))
	}
	return types.Null
}
