package catalog

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// EditSyntax lets edit change each node of the SQL of the defaults, constraints and index expressions of t, which is a clone.
func (t *Table) EditSyntax(edit func(node *pg.Node)) error {
	return t.EditTrees(func(root *pg.Node, _ *Column) error {
		syntaxtree.Walk(root, func(node *pg.Node) bool {
			edit(node)
			return true
		})
		return nil
	})
}

// EditTrees is EditSyntax for the root of each expression. defaultOf is nil unless that is a column's default.
func (t *Table) EditTrees(edit func(root *pg.Node, defaultOf *Column) error) (err error) {
	editText := func(text *string, defaultOf *Column) error {
		original, err := parser.ParseExpression(*text)
		if err != nil {
			return err
		}
		root := proto.CloneOf(original)
		if err := edit(root, defaultOf); err != nil || proto.Equal(root, original) {
			return err
		}
		*text, err = parser.FormatExpression(root)
		return err
	}
	for position := range t.Columns {
		if column := &t.Columns[position]; column.Default != "" {
			err = cmp.Or(err, editText(&column.Default, column))
		}
	}
	for i := range t.Checks {
		err = cmp.Or(err, editText(&t.Checks[i].Expression, nil))
	}
	for _, index := range t.Indexes {
		err = cmp.Or(err, index.EditExpressions(func(expression *IndexExpression, _ bool) error { return editText(&expression.Text, nil) }))
	}
	return err
}
