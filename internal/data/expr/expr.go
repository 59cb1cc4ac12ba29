// Package expr builds and evaluates typed scalar expressions and aggregates.
//
// The constructors do PostgreSQL's type resolution: they choose overloads, insert implicit casts,
// parse quoted literals, infer parameter types, and fold calls on constants. A call that fails is
// not folded, so its error arises only if it is evaluated. The tree that results is immutable and
// holds no session state, so a cached plan shares it between sessions; everything that varies
// comes from the Context.
package expr

import (
	"context"
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/data/types"
)

// Expr is a typed, immutable expression, which goroutines may share. All nodes are pointers.
type Expr interface {
	// Eval computes the value for row. The result may point into row or ctx.Parameters.
	Eval(ctx *Context, row []types.Datum) (types.Datum, error)
	Type() types.Type
	// String returns SQL text for EXPLAIN.
	String() string
	// Operands returns the direct subexpressions. The caller must not modify the slice.
	Operands() []Expr
	// WithOperands returns a copy with other operands of the same types.
	WithOperands(operands []Expr) Expr
}

// Context is the state of one execution of a statement.
type Context struct {
	types.Environment
	// StatementTime is the timestamptz that statement_timestamp() returns.
	StatementTime int64
	Parameters    []types.Datum
	// Session may be nil if no session function is called.
	Session Session
	// Memory pays for large computed values. It may be nil.
	Memory Memory
	// Interrupter is asked every few milliseconds of work on values, also within one call. It may be nil.
	Interrupter Interrupter
	workCount   int
	// VolatileCallCount counts the calls of volatile functions.
	VolatileCallCount int
	// isForIndex marks a context from NewIndexContext.
	isForIndex bool
	// HasStoredEntry lifts its limit on working memory, which earlier releases did not have.
	HasStoredEntry bool
	executionCache
}

// Session gives functions access to the client's session.
type Session interface {
	// GetSetting returns a setting as SHOW does, or a 42704 error.
	GetSetting(name string) (string, error)
	// SetSetting changes a setting as SET [LOCAL] does. A nil value means DEFAULT.
	SetSetting(name string, value *string, isLocal bool) error
	// NewEnvironment returns the environment of the current settings.
	NewEnvironment(transactionTime int64) types.Environment
	GetUser() string
	// GetSearchPath returns the schemas of search_path that exist.
	GetSearchPath() []string
	GetDatabase() string
	GetBackendPID() int32
	// SignalBackend cancels the statement of a session, or ends it, and reports whether it exists.
	SignalBackend(processID int32, terminates bool) (bool, error)
	// GetStatementContext returns a context that ends when the statement is canceled or times out.
	// Its cause is the error for the client.
	GetStatementContext() context.Context
}

// Walk calls visit for root and, wherever visit returns true, for the operands.
func Walk(root Expr, visit func(Expr) bool) {
	if root == nil || !visit(root) {
		return
	}
	for _, operand := range root.Operands() {
		Walk(operand, visit)
	}
}

// Rewrite replaces each outermost node for which replace returns a non-nil Expr of the same type.
func Rewrite(root Expr, replace func(Expr) Expr) Expr {
	if root == nil {
		return nil
	}
	if replacement := replace(root); replacement != nil {
		return replacement
	}
	operands := root.Operands()
	rewritten := make([]Expr, len(operands))
	for index, operand := range operands {
		rewritten[index] = Rewrite(operand, replace)
	}
	if slices.Equal(operands, rewritten) {
		return root
	}
	return root.WithOperands(rewritten)
}

func containsNode(root Expr, matches func(Expr) bool) bool {
	isFound := false
	Walk(root, func(node Expr) bool {
		isFound = isFound || matches(node)
		return !isFound
	})
	return isFound
}

// HasColumn reports whether root reads the row.
func HasColumn(root Expr) bool {
	return containsNode(root, func(node Expr) bool {
		_, isColumn := node.(*Column)
		return isColumn
	})
}

// IsVolatile reports whether root can give different values for one row within a statement, or
// has side effects.
func IsVolatile(root Expr) bool {
	return containsNode(root, func(node Expr) bool {
		call, isCall := node.(*Call)
		return isCall && call.function.volatility == volatile
	})
}

// AreEqual reports whether two expressions have the same structure, slots and constants.
func AreEqual(left, right Expr) bool { return AreEqualFunc(left, right, AreEqual) }

// AreEqualFunc is AreEqual with another test for the operands of the two roots.
func AreEqualFunc(left, right Expr, areEqual func(left, right Expr) bool) bool {
	if left == nil || right == nil || left == right {
		return left == right
	}
	if left.Type() != right.Type() {
		return false
	}
	switch left := left.(type) {
	case *Column:
		other, ok := right.(*Column)
		return ok && left.Slot == other.Slot
	case *Constant:
		other, ok := right.(*Constant)
		return ok && left.Value.IsIdentical(other.Value)
	}
	_, isLeftLegacy := getVariant(left)
	if _, isRightLegacy := getVariant(right); isLeftLegacy != isRightLegacy {
		return false
	}
	// With equal operands in both, the text of two nodes differs only if the nodes do.
	operands := left.Operands()
	return slices.EqualFunc(operands, right.Operands(), areEqual) && left.String() == right.WithOperands(operands).String()
}

// SplitConjunction returns the terms of an And, any other condition alone, and nothing for nil.
func SplitConjunction(condition Expr) []Expr {
	switch condition := condition.(type) {
	case nil:
		return nil
	case *And:
		return slices.Clip(condition.Terms)
	}
	return []Expr{condition}
}

// evalPair evaluates two operands. isNull reports that one of them is NULL or failed.
func evalPair(ctx *Context, row []types.Datum, left, right Expr) (leftValue, rightValue types.Datum, isNull bool, err error) {
	leftValue, err = left.Eval(ctx, row)
	if err != nil {
		return types.Null, types.Null, true, err
	}
	if heldBytes := len(leftValue.Bytes()); heldBytes < MinCountedBytes {
		rightValue, err = right.Eval(ctx, row)
	} else {
		rightValue, err = ctx.evalHolding(heldBytes, right, row)
	}
	if byteCount := len(leftValue.Bytes()) + len(rightValue.Bytes()); byteCount > 0 && err == nil {
		err = ctx.countWork(byteCount)
	}
	return leftValue, rightValue, err != nil || leftValue.IsNull() || rightValue.IsNull(), err
}

// foldConstant returns the value of node, which must not depend on the Context, if all its operands
// are constants and it does not fail.
func foldConstant(node Expr) Expr {
	// A value far larger than its text would make the plan larger than what it is charged.
	maxFoldedBytes := 128
	for _, operand := range node.Operands() {
		constant, isConstant := operand.(*Constant)
		if !isConstant {
			return node
		}
		maxFoldedBytes += types.DatumSize + len(constant.Value.Bytes())
		if constant.Type().IsArray {
			maxFoldedBytes += types.DatumSize * int(CountElements(constant.Value))
		}
	}
	value, err := node.Eval(NewPlanningContext(), nil)
	if err != nil || len(value.Bytes()) > maxFoldedBytes {
		return node
	}
	return NewConstant(value, node.Type())
}

func joinStrings(operands []Expr, separator string) string {
	texts := make([]string, len(operands))
	for index, operand := range operands {
		texts[index] = operand.String()
	}
	return strings.Join(texts, separator)
}

// predicate supplies the Type method of boolean nodes.
type predicate struct{}

func (predicate) Type() types.Type { return types.Bool }
