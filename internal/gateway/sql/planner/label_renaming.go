package planner

import (
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
)

// LabelRenaming changes the literals in stored SQL that stand for a label of an enum. The tables and views that it
// is applied to must still have the old label, since only binding tells the type of a literal.
type LabelRenaming struct {
	TypeID             uint32
	OldLabel, NewLabel string
}

func (r LabelRenaming) apply(b *binder, root *pg.Node, bind func() error) error {
	b.trackLiterals(root)
	maps.DeleteFunc(b.assignedTypes, func(literal *pg.A_Const, _ *[]types.Type) bool {
		text := literal.GetSval().Sval
		return text != r.OldLabel && renameElements(text, r.OldLabel, r.NewLabel) == renameElements(text, r.OldLabel, r.OldLabel)
	})
	if len(b.assignedTypes) == 0 {
		return nil
	}
	if err := bind(); err != nil {
		return err
	}
	for literal, assigned := range b.assignedTypes {
		switch index, text := slices.IndexFunc(*assigned, func(t types.Type) bool { return catalog.GetTypeID(t) == r.TypeID }), literal.GetSval(); {
		case index < 0:
		case (*assigned)[index].IsArray:
			text.Sval = renameElements(text.Sval, r.OldLabel, r.NewLabel)
		case text.Sval == r.OldLabel:
			text.Sval = r.NewLabel
		}
	}
	b.updateRepetitions()
	return nil
}

// ApplyToTable changes the expressions of table, which is a clone.
func (r LabelRenaming) ApplyToTable(table *catalog.Table) error {
	return table.EditTrees(func(root *pg.Node, defaultOf *catalog.Column) error {
		b, s := newTableBinder(table)
		bind := func() (err error) {
			if defaultOf == nil {
				_, err = b.bindExpression(s, root)
				return err
			}
			b.stored = &storedText{dependencies: defaultOf.DefaultDependencies}
			_, err = b.bindDefault(root, defaultOf.Name, defaultOf.Type)
			return err
		}
		return r.apply(b, root, func() error { return b.bindForLiterals(root, bind) })
	})
}

// ApplyToView changes the query of view, which is a clone of one in schema.
func (r LabelRenaming) ApplyToView(schema *catalog.Catalog, view *catalog.Object) error {
	root, err := parser.ParseQuery(view.View.Query)
	if err != nil {
		return err
	}
	b := newBinder(schema, Options{})
	if err := r.apply(b, root, func() error { return b.inspectView(view, root) }); err != nil || len(b.assignedTypes) == 0 {
		return err
	}
	view.View.Query, err = parser.FormatQuery(root)
	return err
}

// renameElements returns the text of an array with newLabel in place of oldLabel.
func renameElements(text, oldLabel, newLabel string) string {
	array, _ := types.ParseText(types.Text.Array(), text, nil) // Any other text has no elements.
	elements := types.AppendElements(nil, array)
	for i, element := range elements {
		if element.Text() == oldLabel {
			elements[i] = types.NewText(newLabel)
		}
	}
	return types.FormatText(types.Text.Array(), types.NewArray(elements))
}
