package planner

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/setfunction"
)

// isArrayExpansion reports whether node, which may be nil, calls the function by which JDBC reads the columns of an index. That
// returns a record for each element x of an array, with its position n. Ordex has no record type, so only the fields can be read.
func isArrayExpansion(node *pg.FuncCall) bool {
	name, _ := getBuiltInName(node.GetFuncname())
	return name == "information_schema._pg_expandarray"
}

func newRecordError(location int32) error {
	return newUnsupportedError(location, "this use of _pg_expandarray, which returns a composite type,")
}

// bindArrayExpansion adds a call to the set-returning functions of the select list, and returns the fields of its record.
func (b *binder) bindArrayExpansion(s *scope, node *pg.FuncCall) ([]target, error) {
	if !s.allowsSetFunctions || s.keepsLiterals || b.stored != nil {
		return nil, newRecordError(node.Location)
	}
	name := getLastString(node.Funcname)
	if err := checkPlainCall(node, name); err != nil {
		return nil, err
	}
	arguments, err := b.bindExpressions(s.withClause(setFunctionClause), node.Args)
	switch {
	case err != nil:
		return nil, err
	case len(arguments) != 1 || !arguments[0].Type().IsArray:
		return nil, setfunction.NewCallError(pgerrcode.UndefinedFunction, name, arguments, "does not exist")
	case logical.IsVolatile(arguments...):
		return nil, newRecordError(node.Location)
	}
	count, err := expr.NewFunction("cardinality", arguments)
	if err != nil {
		return nil, err
	}
	positions, err := setfunction.NewSeries([]expr.Expr{expr.NewConstant(types.NewInt(1), types.Int4), count})
	if err != nil {
		return nil, err
	}
	if s.setFunctions == nil {
		s.setFunctions = &setfunction.Group{}
	}
	element, position := s.setFunctions.Add(&b.slots, setfunction.NewUnnest(arguments[0])), s.setFunctions.Add(&b.slots, positions)
	s.ownSlots.Add(element.Slot)
	s.ownSlots.Add(position.Slot)
	return []target{{name: "x", value: element}, {name: "n", value: position}}, nil
}

// bindSubqueryWithRecords is bindDerivedTable that accepts records as columns, if nothing compares or copies them.
func (b *binder) bindSubqueryWithRecords(s, outer *scope, node *pg.SelectStmt) (*source, error) {
	var records map[*pg.FuncCall][]target
	for _, item := range node.TargetList {
		if call := item.GetResTarget().Val.GetFuncCall(); isArrayExpansion(call) && s.derivedTables == nil && len(node.SortClause) == 0 {
			if records == nil {
				records = map[*pg.FuncCall][]target{}
			}
			records[call] = nil
		}
	}
	parent := *outer
	parent.subqueryRecords = records
	item, err := b.bindDerivedTable(s, &parent, node)
	if err != nil {
		return nil, err
	}
	for call, fields := range records {
		index := slices.IndexFunc(item.columns, func(column target) bool { return fields != nil && column.value == fields[0].value })
		if index < 0 {
			return nil, newRecordError(call.Location)
		}
		item.columns[index].fields = fields
		s.ownSlots.AddAll(logical.GetInputSlots(listValues(fields)...))
	}
	return item, nil
}

// bindRecordTarget returns the first field of a record, by which bindSubqueryWithRecords finds its column.
func (b *binder) bindRecordTarget(s *scope, node *pg.FuncCall) (expr.Expr, error) {
	if s.parent == nil {
		return nil, newRecordError(node.Location)
	}
	if _, isAccepted := s.parent.subqueryRecords[node]; !isAccepted {
		return nil, newRecordError(node.Location)
	}
	fields, err := b.bindArrayExpansion(s, node)
	if err != nil {
		return nil, err
	}
	s.parent.subqueryRecords[node] = fields
	return fields[0].value, nil
}

// bindFieldSelection returns nil unless node selects a field of a call of _pg_expandarray, or of a qualified column with its record.
func (b *binder) bindFieldSelection(s *scope, node *pg.A_Indirection) (_ expr.Expr, err error) {
	name, location := getLastString(node.Indirection), getLocation(node.Arg)
	if len(node.Indirection) > 1 || name == "" {
		return nil, nil
	}
	var fields []target
	if call := node.Arg.GetFuncCall(); isArrayExpansion(call) {
		fields, err = b.bindArrayExpansion(s, call)
	} else if findRecordFunction(call) != nil {
		fields, err = b.bindSelectListRecord(s, call, false)
	} else if names := listStrings(node.Arg.GetColumnRef().GetFields()); len(names) == 2 {
		fields, err = s.findRecordFields(names[0], names[1], location)
	}
	if fields == nil {
		return nil, err
	}
	for _, field := range fields {
		if field.name == name {
			return b.markLocation(field.value, location), nil
		}
	}
	return nil, newError(location, pgerrcode.UndefinedColumn, `could not identify column "%s" in record data type`, name)
}

// findRecordFields returns nil unless the FROM item has exactly one column with columnName, and that is a record.
func (s *scope) findRecordFields(sourceName, columnName string, location int32) ([]target, error) {
	item, err := s.findSource([]string{sourceName}, location)
	if err != nil {
		return nil, err
	}
	matches := slices.DeleteFunc(slices.Clone(item.columns), func(column target) bool { return column.name != columnName })
	if len(matches) != 1 {
		return nil, nil
	}
	return matches[0].fields, nil
}
