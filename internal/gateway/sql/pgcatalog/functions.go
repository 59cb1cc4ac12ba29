package pgcatalog

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// function returns the SQL text that replaces a call. It has at least one argument.
type function func(state *State, arguments []string) string

func returnConstant(text string) function { return func(*State, []string) string { return text } }

var functions = map[string]function{
	"pg_table_is_visible": returnConstant("true"),
	"pg_type_is_visible":  returnConstant("true"),
	"pg_encoding_to_char": returnConstant("'UTF8'::text"),
	// Ordex keeps no comments, and no sizes per table.
	"obj_description":   returnConstant("NULL::text"),
	"col_description":   returnConstant("NULL::text"),
	"shobj_description": returnConstant("NULL::text"),
	"pg_table_size":     returnConstant("NULL::int8"),
	"pg_size_pretty":    func(_ *State, arguments []string) string { return "(" + arguments[0] + "::text || ' bytes')" },
	"pg_get_userbyid":   func(state *State, _ []string) string { return quoteText(state.User) + "::text" },
	// Expressions are stored as text.
	"pg_get_expr": func(_ *State, arguments []string) string { return arguments[0] + "::text" },
	"pg_get_indexdef": func(state *State, arguments []string) string {
		definitions := map[int64]string{}
		for _, object := range listIndexes(state) {
			definitions[combineKeys(object.getOID(), 0)] = object.table.FormatIndex(object.index)
			for i, position := range object.listPositions() {
				definitions[combineKeys(object.getOID(), int32(i+1))] = catalog.QuoteName(object.table.Columns[position].Name)
			}
		}
		return formatLookup(formatCombinedKey(arguments[0], append(arguments, "0")[1]), definitions)
	},
	"pg_get_constraintdef": func(state *State, arguments []string) string {
		definitions := map[int64]string{}
		for _, constraint := range listConstraints(state) {
			definitions[int64(constraint.oid)] = constraint.definition
		}
		return formatLookup(arguments[0]+"::int8", definitions)
	},
	"format_type": func(state *State, arguments []string) string {
		names := map[int64]string{}
		for _, dataType := range listTypes() {
			names[combineKeys(dataType.OID(), -1)] = dataType.String()
		}
		for _, table := range state.Catalog.ListTables() {
			for _, column := range table.Columns {
				names[combineKeys(column.Type.OID(), column.Type.Modifier())] = column.Type.String()
			}
		}
		return formatLookup(formatCombinedKey(arguments[0], "coalesce("+append(arguments, "NULL")[1]+", -1)"), names)
	},
	"to_regclass": func(state *State, arguments []string) string {
		var names []string
		for _, name := range listRelationNames(state) {
			names = append(names, fmt.Sprintf(" WHEN %[1]s THEN %[1]s WHEN %s THEN %[1]s", quoteText(name), quoteText(catalog.SchemaName+"."+name)))
		}
		return "CASE " + arguments[0] + "::text" + strings.Join(names, "") + " END"
	},
}

// objectCasts maps each type of object identifier to the names of its objects, by OID.
var objectCasts = map[string]func(*State) map[int64]string{
	"regclass": listRelationNames,
	"regtype": func(*State) map[int64]string {
		names := map[int64]string{}
		for _, dataType := range listTypes() {
			names[int64(dataType.OID())] = dataType.String()
		}
		return names
	},
	"regnamespace": func(*State) map[int64]string {
		return map[int64]string{publicSchemaOID: catalog.SchemaName, systemSchemaOID: "pg_catalog"}
	},
}

func listRelationNames(state *State) map[int64]string {
	names := map[int64]string{pgClassOID: "pg_class"}
	for _, object := range slices.Concat(listTables(state), listIndexes(state)) {
		names[int64(object.getOID())] = catalog.QuoteName(object.getName())
	}
	return names
}

// combineKeys and formatCombinedKey turn two arguments into one key of a lookup.
func combineKeys(oid uint32, number int32) int64 { return int64(oid)<<31 + int64(number) }

func formatCombinedKey(oid, number string) string {
	return fmt.Sprintf("(%s::int8 * %d + %s)", oid, int64(1)<<31, number)
}

// formatLookup returns an expression for values[key], which is NULL for any other key.
func formatLookup(key string, values map[int64]string) string {
	if len(values) == 0 {
		return "NULL::text"
	}
	var text strings.Builder
	for _, candidate := range slices.Sorted(maps.Keys(values)) {
		fmt.Fprintf(&text, " WHEN %d THEN %s", candidate, quoteText(values[candidate]))
	}
	return "CASE " + key + text.String() + " END"
}

// replaceFunction replaces a call of a catalog function, and reports whether node was one.
func (r *rewriter) replaceFunction(node *pg.Node) bool {
	call := node.GetFuncCall()
	name := getLastName(call.Funcname)
	if len(call.Args) == 0 {
		return false
	}
	if strings.HasPrefix(name, "array_") && hasNullArray(call.Args[0]) {
		r.replaceExpression(node, "NULL")
		return true
	}
	replace, found := functions[name]
	if !found {
		return false
	}
	arguments := make([]string, len(call.Args))
	for i, argument := range call.Args {
		arguments[i] = r.formatArgument(argument)
	}
	r.replaceExpression(node, replace(r.State, arguments))
	return true
}

// hasNullArray reports whether node is derived from storage options or privileges, which no object has.
func hasNullArray(node *pg.Node) (found bool) {
	syntaxtree.Walk(node, func(node *pg.Node) bool {
		name := getLastName(node.GetColumnRef().GetFields())
		found = found || name == "reloptions" || strings.HasSuffix(name, "acl")
		return !found
	})
	return found
}

// replaceCast turns a name in a literal into its OID, and any other operand from an OID into its name.
func (r *rewriter) replaceCast(node *pg.Node, listNames func(*State) map[int64]string) {
	operand, names := node.GetTypeCast().Arg, listNames(r.State)
	literal := operand.GetAConst().GetSval()
	if literal == nil {
		r.replaceExpression(node, formatLookup(r.formatArgument(operand)+"::int8", names))
		return
	}
	name := strings.TrimPrefix(strings.TrimPrefix(literal.Sval, catalog.SchemaName+"."), "pg_catalog.")
	for oid, candidate := range names {
		if candidate == name || `"`+candidate+`"` == name || strconv.FormatInt(oid, 10) == name {
			r.replaceExpression(node, fmt.Sprintf("'%d'::oid", oid))
			return
		}
	}
	r.fail(sqlerror.Newf(pgerrcode.UndefinedTable, `object "%s" does not exist`, literal.Sval))
}
