package pgcatalog

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// operatorClassNames has the name of each class at its OID minus 1.
var operatorClassNames = listOperatorClassNames()

var operatorClassesRelation = newSessionRelation("oid oid, opcmethod oid 403, opcname text, opcnamespace oid 11, opcdefault bool t",
	func(*expr.Context) ([]string, error) { return operatorClassNames, nil },
	func(name string) row {
		return row{"oid": newInt(getOperatorClassOID(name)), "opcname": types.NewText(name)}
	})

func listOperatorClassNames() (names []string) {
	builtInTypes, _ := listTypes(&Objects{catalog: catalog.New(0, nil)}, nil)
	for _, keyType := range append(builtInTypes, types.Type{Kind: types.KindEnum}) {
		names = append(names, catalog.GetOperatorClassName(keyType))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func getOperatorClassOID(name string) int { return slices.Index(operatorClassNames, name) + 1 }

func (o object) listOperatorClassOIDs() (oids []int) {
	for _, position := range o.index.ListKeyPositions() {
		oids = append(oids, getOperatorClassOID(catalog.GetOperatorClassName(o.table.GetIndexedColumn(position).Type)))
	}
	return oids
}
