// Package plancache keeps parsed and planned statements for all sessions of a gateway.
package plancache

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex/internal/sql/catalog"
	"ordex/internal/sql/expr"
	"ordex/internal/sql/planner"
	"ordex/internal/sql/types"
)

// Cache maps statement text to plans. C is the caller's compiled form of a plan, a pointer to an
// immutable value. It is safe for concurrent use.
type Cache[C comparable] struct{}

// New returns a cache of about maxBytes, which calls compile once for each plan.
func New[C comparable](maxBytes int, compile func(*planner.Statement) (C, error)) *Cache[C] {
	panic("unimplemented")
}

// Parse appends the statements of a query string to statements. They keep a reference to text.
func (c *Cache[C]) Parse(statements []Statement[C], text string) ([]Statement[C], error) {
	panic("unimplemented")
}

// Statement is one parsed statement. It belongs to one session, which may keep it as a prepared statement.
type Statement[C comparable] struct {
	// Text is the text of the statement alone.
	Text string
}

// IsPlannable reports whether the statement is a SELECT, VALUES, INSERT, UPDATE or DELETE.
func (s *Statement[C]) IsPlannable() bool { panic("unimplemented") }

// GetNode returns the syntax tree, which the caller must not change. It may parse a plannable
// statement again, so the path that executes one does not call it.
func (s *Statement[C]) GetNode() (*pg.Node, error) { panic("unimplemented") }

// GetPlan returns the plan of a plannable statement under schema. It costs a few comparisons when
// the catalog version and parameterTypes are those of the previous call.
func (s *Statement[C]) GetPlan(schema *catalog.Catalog, parameterTypes []types.Type) (*Plan[C], error) {
	panic("unimplemented")
}

// AppendLiterals appends the values of the statement's literals to ctx.Parameters, which holds the
// client's len(plan.ParameterTypes) parameters. It is called before each execution.
func (s *Statement[C]) AppendLiterals(plan *Plan[C], ctx *expr.Context) error {
	panic("unimplemented")
}

// Plan is a planned statement and its compiled form.
type Plan[C comparable] struct {
	*planner.Statement
	Compiled C
}
