package planner

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// renameLabel replaces the literals of root that are oldLabel of the enum that now has newLabel instead. Only
// the binder knows their types, so bind runs with a parameter in place of each candidate.
func (b *binder) renameLabel(root *pg.Node, oldLabel, newLabel string, bind func() error) error {
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		text := node.GetAConst().GetSval().GetSval()
		if text == oldLabel || renameElements(text, oldLabel, newLabel) != renameElements(text, oldLabel, oldLabel) {
			b.candidateLiterals = append(b.candidateLiterals, node.GetAConst())
		}
		return true
	})
	if len(b.candidateLiterals) == 0 {
		return nil
	}
	if err := bind(); err != nil {
		return err
	}
	for index, literalType := range b.parameters.Types {
		switch enum, literal := literalType.GetEnum(), b.candidateLiterals[index].GetSval(); {
		case enum == nil || enum.FindLabel(oldLabel) >= 0:
		case literalType.IsArray:
			literal.Sval = renameElements(literal.Sval, oldLabel, newLabel)
		default:
			literal.Sval = newLabel
		}
	}
	return nil
}

// RenameLabelInTable changes the expressions of table, a clone whose enum has just had a label renamed.
func RenameLabelInTable(table *catalog.Table, oldLabel, newLabel string) error {
	return table.EditTrees(func(root *pg.Node, defaultOf *catalog.Column) error {
		b, s := newTableBinder(table)
		return b.renameLabel(root, oldLabel, newLabel, func() (err error) {
			if defaultOf == nil {
				_, err = b.bindExpression(s, root)
				return err
			}
			b.stored = &storedText{dependencies: defaultOf.DefaultDependencies}
			_, err = b.bindDefault(root, defaultOf.Name, defaultOf.Type)
			return err
		})
	})
}

// RenameLabelInView is RenameLabelInTable for a view.
func RenameLabelInView(schema *catalog.Catalog, view *catalog.Object, oldLabel, newLabel string) error {
	root, err := parser.ParseQuery(view.View.Query)
	if err != nil {
		return err
	}
	b := newBinder(schema, Options{})
	b.stored = &storedText{dependencies: view.Dependencies}
	err = b.renameLabel(root, oldLabel, newLabel, func() error {
		_, err := b.bindResolvedSelect(newScope(nil), root.GetSelectStmt())
		return err
	})
	if err == nil {
		view.View.Query, err = parser.FormatQuery(root)
	}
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
