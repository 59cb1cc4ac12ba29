package pgcatalog

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

var methodOIDs = map[string]int{catalog.OrderedMethod: 403, catalog.InvertedMethod: 2742}

func describeMethod(name string) row {
	return row{"oid": newInt(methodOIDs[name]), "amname": types.NewText(name)}
}

type operatorClass struct{ method, name string }

// operatorClasses has each class at its OID minus 1.
var operatorClasses = listOperatorClasses()

var operatorClassesRelation = newSessionRelation("oid oid, opcmethod oid, opcname text, opcnamespace oid 11, opcdefault bool",
	func(*expr.Context) ([]operatorClass, error) { return operatorClasses, nil },
	func(class operatorClass) row {
		return row{
			"oid": newInt(class.getOID()), "opcmethod": newInt(methodOIDs[class.method]), "opcname": types.NewText(class.name),
			"opcdefault": types.NewBool(class.name != catalog.PathOperatorClass),
		}
	})

func listOperatorClasses() (classes []operatorClass) {
	builtInTypes, _ := listTypes(&Objects{catalog: catalog.New(0, nil)}, nil)
	var names []string
	for _, keyType := range append(builtInTypes, types.Type{Kind: types.KindEnum}) {
		names = append(names, catalog.GetOperatorClassName(keyType))
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		classes = append(classes, operatorClass{catalog.OrderedMethod, name})
	}
	for _, name := range catalog.InvertedOperatorClasses {
		classes = append(classes, operatorClass{catalog.InvertedMethod, name})
	}
	return classes
}

func (c operatorClass) getOID() int { return slices.Index(operatorClasses, c) + 1 }

func (o object) listOperatorClassOIDs() (oids []int) {
	for _, key := range o.index.KeyColumns {
		oids = append(oids, operatorClass{o.index.GetMethod(), key.GetOperatorClassName(o.table.GetIndexedColumn(key.Position).Type)}.getOID())
	}
	return oids
}
