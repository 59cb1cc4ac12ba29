package catalog

import (
	"regexp"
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

// mayHaveSideEffect reports whether check calls a function such as set_config. A dump must not evaluate such a constraint:
// its author would act in the session of the superuser who loads the rows.
func (t *Table) mayHaveSideEffect(check Check) bool {
	root, err := parser.ParseExpression(t.FormatExpression(check.Expression))
	isFound := err != nil
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		if names := node.GetFuncCall().GetFuncname(); len(names) > 0 {
			isFound = isFound || expr.MayHaveSideEffect(names[len(names)-1].GetString_().GetSval())
		}
		return !isFound
	})
	return isFound
}

// ambiguousSyntax matches COLLATE, a character class, and a regular expression that is no literal.
var ambiguousSyntax = regexp.MustCompile(`COLLATE|\\[wWsS]|\[:|~\*? ([^'E]|$)`)

// MayRefuseStoredRows reports whether c is valid, and may all the same fail for a row that release 0.1 has stored. That release
// ignored COLLATE and had only ASCII characters in its classes, and its descriptors cannot be told from those of 0.2.
func (c Check) MayRefuseStoredRows() bool {
	return !c.IsNotValid && c.Expression.IsLegacy() &&
		slices.ContainsFunc(c.Expression.Parts, func(part Part) bool { return ambiguousSyntax.MatchString(part.Text) })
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
		if slices.Contains(names, check.Name) && !check.IsNotValid && !t.mayHaveSideEffect(check) {
			checks = append(checks, check)
		} else {
			remainder.Checks = append(remainder.Checks, check)
		}
	}
	return remainder.FormatDefinition(), checks
}
