package catalog

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// FindCheck returns the CHECK constraint with the given name, or nil.
func (t *Table) FindCheck(name string) *Check {
	for i := range t.Checks {
		if t.Checks[i].Name == name {
			return &t.Checks[i]
		}
	}
	return nil
}

// ListCheckColumns returns the positions of the columns that a constraint of t reads.
func (t *Table) ListCheckColumns(check Check) []int {
	root, _ := parser.ParseExpression(check.Expression) // The text was formatted from a syntax tree.
	return t.ListReferencedColumns(root)
}

// ListReferencedColumns returns the positions of the columns in an expression over t, in order of first use.
func (t *Table) ListReferencedColumns(root *pg.Node) (positions []int) {
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		if fields := node.GetColumnRef().GetFields(); len(fields) > 0 {
			if position, isFound := t.FindColumn(fields[len(fields)-1].GetString_().GetSval()); isFound && !slices.Contains(positions, position) {
				positions = append(positions, position)
			}
		}
		return true
	})
	return positions
}

// mayHaveSideEffect reports whether c calls a function such as set_config. A dump must not evaluate such a constraint:
// its author would act in the session of the superuser who loads the rows.
func (c Check) mayHaveSideEffect() bool {
	root, err := parser.ParseExpression(c.Expression)
	return err != nil || slices.ContainsFunc(listMessages[*pg.FuncCall](root), func(call *pg.FuncCall) bool {
		return expr.MayHaveSideEffect(call.Funcname[len(call.Funcname)-1].GetString_().GetSval())
	})
}

// PrepareCheck returns the constraint with the given name, with the text that recreates it.
func (t *Table) PrepareCheck(name string) Check {
	t = t.QualifyEnums()
	check := *t.FindCheck(name)
	check.Expression = textUpdater.UpdateCheck(t, check.Expression)
	return check
}

// SeparateChecks returns the definition of t without the named constraints, and those of them that FormatDefinition includes.
func (t *Table) SeparateChecks(names []string) (definition string, checks []Check) {
	remainder := *t
	remainder.Checks, remainder.Columns = nil, slices.Clone(t.Columns)
	for i, column := range t.Columns {
		// FormatDefinition omits a repeated name, but does not see the separated constraints.
		if t.HasConstraintName(column.NotNullName) {
			remainder.Columns[i].NotNullName = ""
		}
	}
	for _, check := range t.Checks {
		if slices.Contains(names, check.Name) && !check.IsNotValid && !check.mayHaveSideEffect() {
			checks = append(checks, t.PrepareCheck(check.Name))
		} else {
			remainder.Checks = append(remainder.Checks, check)
		}
	}
	return remainder.FormatDefinition(), checks
}
