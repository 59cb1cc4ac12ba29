// Package pushdown evaluates filters and projections on index entries at the store.
package pushdown

import (
	"ordex/internal/encoding"
	"ordex/internal/sql/expr"
	"ordex/internal/sql/types"
)

// CanPush reports whether the store can evaluate the condition on entries whose columns are
// decoded into slots. It cannot if condition reads another slot or can fail.
func CanPush(condition expr.Expr, slots []encoding.ColumnSlot) bool { panic("unimplemented") }

// Template is the part of a program that is the same for all executions of a plan. It is immutable.
type Template struct{}

// NewTemplate compiles filter, which is nil or satisfies CanPush for slots, and a projection that
// keeps the table columns at the positions outputColumns; the others decode as NULL. It returns nil
// if the program would not be worth sending.
func NewTemplate(layout *encoding.IndexLayout, slots []encoding.ColumnSlot, filter expr.Expr, outputColumns []int) (*Template, error) {
	panic("unimplemented")
}

// AppendProgram appends the program for one execution, with the filter's column-free
// subexpressions evaluated in ctx. A nil Template appends nothing.
func (t *Template) AppendProgram(program []byte, ctx *expr.Context) ([]byte, error) {
	panic("unimplemented")
}

// Evaluator runs programs and caches their compiled templates. The zero value is ready, and
// passes every entry unchanged. It is not safe for concurrent use.
type Evaluator struct{ _ types.Datum }

// Load selects program, which must stay unchanged until the next Load. An empty program passes
// every entry unchanged.
func (e *Evaluator) Load(program []byte) error { return nil }

// Apply reports whether an entry passes the filter, and returns its projected value, which is
// valid until the next call. The key is never projected.
func (e *Evaluator) Apply(key, value []byte) (projected []byte, isMatch bool, err error) {
	return value, true, nil
}
