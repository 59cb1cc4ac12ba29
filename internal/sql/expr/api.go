// Package expr builds and evaluates typed scalar expressions and aggregates.
package expr

import (
	"context"

	"ordex/internal/sql/types"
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
}

// Session gives functions access to the client's session.
type Session interface {
	// GetSetting returns a setting as SHOW does, or a 42704 error.
	GetSetting(name string) (string, error)
	// SetSetting changes a setting as SET [LOCAL] does.
	SetSetting(name, value string, isLocal bool) error
	GetUser() string
	GetDatabase() string
	GetBackendPID() int32
	// GetStatementContext returns a context that ends when the statement is canceled or times out.
	// Its cause is the error for the client.
	GetStatementContext() context.Context
}

type node struct{}

func (node) Eval(*Context, []types.Datum) (types.Datum, error) { panic("unimplemented") }
func (node) Type() types.Type                                  { panic("unimplemented") }
func (node) String() string                                    { panic("unimplemented") }
func (node) Operands() []Expr                                  { panic("unimplemented") }
func (node) WithOperands([]Expr) Expr                          { panic("unimplemented") }

// Column reads row[Slot].
type Column struct {
	node
	Slot int
	// Name is for display only.
	Name     string
	DataType types.Type
}

// Constant is a literal value. One of type Unknown holds the literal's text, or NULL.
type Constant struct {
	node
	Value    types.Datum
	DataType types.Type
}

// Parameter reads Context.Parameters[Index]. Index is 0 for $1.
type Parameter struct {
	node
	Index    int
	DataType types.Type
}

// ParameterTypes collects the types of a statement's parameters while it is bound. An entry that
// is Unknown is set when a constructor or Coerce infers its type.
type ParameterTypes struct{ Types []types.Type }

// NewParameter returns a reference to parameter index, and extends Types to include it.
func (p *ParameterTypes) NewParameter(index int) Expr { panic("unimplemented") }

// CompareOperator is one of the six comparison operators.
type CompareOperator uint8

// The comparison operators.
const (
	Equal CompareOperator = iota
	NotEqual
	Less
	LessOrEqual
	Greater
	GreaterOrEqual
)

// ParseCompareOperator returns the operator named "=", "<>", "<" and so on.
func ParseCompareOperator(name string) (operator CompareOperator, ok bool) { panic("unimplemented") }

// Commute returns the operator that gives the same result with the operands swapped.
func (o CompareOperator) Commute() CompareOperator { panic("unimplemented") }

// Comparison compares two operands. They keep their own types, with no Cast around a column, so
// that the planner can match them; see types.GetKeyConverter.
type Comparison struct {
	node
	Operator    CompareOperator
	Left, Right Expr
}

// RowComparison compares two rows of at least two fields with <, <=, > or >=. The fields keep
// their own types, as in Comparison.
type RowComparison struct {
	node
	Operator    CompareOperator
	Left, Right []Expr
}

// Quantified is Left Operator ANY (Array), or ALL (Array). Left and the elements keep their own
// types, as in Comparison. IN lists become this node, with an ArrayConstructor or a Constant.
type Quantified struct {
	node
	Operator    CompareOperator
	IsAll       bool
	Left, Array Expr
}

// And is a conjunction of at least two terms, none of which is an And.
type And struct {
	node
	Terms []Expr
}

// Or is a disjunction of at least two terms, none of which is an Or.
type Or struct {
	node
	Terms []Expr
}

// Not negates a boolean.
type Not struct {
	node
	Operand Expr
}

// NullTest is IS NULL, or IS NOT NULL if IsNegated.
type NullTest struct {
	node
	Operand   Expr
	IsNegated bool
}

// Like matches Operand against Pattern, whose escape character is the backslash. An ESCAPE clause
// is the function like_escape around Pattern, as the parser reports it. NOT LIKE is a Not.
type Like struct {
	node
	Operand, Pattern Expr
	IgnoreCase       bool
}

// AppendLikePrefix appends the bytes with which every match of pattern starts.
func AppendLikePrefix(prefix, pattern []byte) []byte { panic("unimplemented") }

// NewColumn returns a reference to row[slot].
func NewColumn(slot int, name string, dataType types.Type) *Column {
	return &Column{Slot: slot, Name: name, DataType: dataType}
}

// NewConstant returns a constant. NewConstant(types.NewText(s), types.Unknown) is a quoted literal.
func NewConstant(value types.Datum, dataType types.Type) *Constant {
	return &Constant{Value: value, DataType: dataType}
}

// ParseNumberLiteral returns the integer, bigint or numeric constant that text denotes.
func ParseNumberLiteral(text string) (*Constant, error) { panic("unimplemented") }

// NewOperator resolves an operator by name: comparisons, arithmetic, ||, and ~~, ~~*, !~~ and !~~*
// for LIKE. left is nil for a prefix operator.
func NewOperator(name string, left, right Expr) (Expr, error) { panic("unimplemented") }

// NewComparison returns a *Comparison.
func NewComparison(operator CompareOperator, left, right Expr) (Expr, error) { panic("unimplemented") }

// NewRowComparison compares two rows. = and <> become an And and an Or of comparisons.
func NewRowComparison(operator CompareOperator, left, right []Expr) (Expr, error) {
	panic("unimplemented")
}

// NewQuantified returns left operator ANY (array), or ALL (array). operator is a name for NewOperator.
func NewQuantified(operator string, isAll bool, left, array Expr) (Expr, error) {
	panic("unimplemented")
}

// NewIn returns left [NOT] IN (values): a Quantified, or comparisons if there is one value, values
// refer to columns or have no common type.
func NewIn(left Expr, values []Expr, isNegated bool) (Expr, error) { panic("unimplemented") }

// NewBetween returns operand [NOT] BETWEEN [SYMMETRIC] low AND high, expanded into comparisons.
func NewBetween(operand, low, high Expr, isNegated, isSymmetric bool) (Expr, error) {
	panic("unimplemented")
}

// NewAnd returns the flattened conjunction of terms. One term gives that term, and none gives TRUE.
func NewAnd(terms ...Expr) (Expr, error) { panic("unimplemented") }

// NewOr returns the flattened disjunction of terms. One term gives that term, and none gives FALSE.
func NewOr(terms ...Expr) (Expr, error) { panic("unimplemented") }

// NewNot returns the negation of operand. It inverts a Comparison or NullTest instead of wrapping it.
func NewNot(operand Expr) (Expr, error) { panic("unimplemented") }

// NewNullTest returns operand IS [NOT] NULL.
func NewNullTest(operand Expr, isNegated bool) (Expr, error) { panic("unimplemented") }

// NewBooleanTest returns operand IS [NOT] TRUE, FALSE or UNKNOWN (expected is NULL).
func NewBooleanTest(operand Expr, expected types.Datum, isNegated bool) (Expr, error) {
	panic("unimplemented")
}

// NewDistinctTest returns left IS [NOT] DISTINCT FROM right.
func NewDistinctTest(left, right Expr, isNegated bool) (Expr, error) { panic("unimplemented") }

// NewCase returns a CASE expression. operand is nil in the searched form, and otherwise is nil
// without ELSE.
func NewCase(operand Expr, conditions, results []Expr, otherwise Expr) (Expr, error) {
	panic("unimplemented")
}

// NewArray returns ARRAY[elements]. elementType is Unknown unless a cast around it gives one.
func NewArray(elements []Expr, elementType types.Type) (Expr, error) { panic("unimplemented") }

// NewSubscript returns array[index].
func NewSubscript(array, index Expr) (Expr, error) { panic("unimplemented") }

// NewFunction resolves a scalar function by its lower-case name without schema. That includes
// coalesce, nullif, greatest and least, the names that the parser gives to special syntax (extract,
// timezone, btrim, position, like_escape), and current_date, current_timestamp, localtimestamp,
// current_user, session_user, current_catalog and current_schema.
func NewFunction(name string, arguments []Expr) (Expr, error) { panic("unimplemented") }

// CastContext says which conversions are allowed.
type CastContext uint8

// Each context allows the conversions of those before it.
const (
	Implicit CastContext = iota
	Assignment
	Explicit
)

// NewCast converts operand to target, and enforces its modifier. It infers the type of a parameter
// and parses a quoted literal. It returns operand itself if that has the type. If no conversion
// exists, the error is 42846 for an Explicit cast and 42804 otherwise.
func NewCast(operand Expr, target types.Type, castContext CastContext) (Expr, error) {
	panic("unimplemented")
}

// NewCondition converts the argument of clause, such as "WHERE", to boolean.
func NewCondition(operand Expr, clause string) (Expr, error) { panic("unimplemented") }

// ResolveUnknown gives type text to an operand of type Unknown, as a select list does.
func ResolveUnknown(operand Expr) (Expr, error) { panic("unimplemented") }

// UnifyTypes converts operands to their common type, as construct ("VALUES", "CASE") does.
func UnifyTypes(construct string, operands []Expr) ([]Expr, error) { panic("unimplemented") }

// Walk calls visit for root and, wherever visit returns true, for the operands.
func Walk(root Expr, visit func(Expr) bool) { panic("unimplemented") }

// Rewrite replaces each outermost node for which replace returns a non-nil Expr of the same type.
func Rewrite(root Expr, replace func(Expr) Expr) Expr { panic("unimplemented") }

// AreEqual reports whether two expressions have the same structure, slots and constants.
func AreEqual(left, right Expr) bool { panic("unimplemented") }

// SplitConjunction returns the terms of an And, any other condition alone, and nothing for nil.
func SplitConjunction(condition Expr) []Expr { panic("unimplemented") }

// IsVolatile reports whether root can give different values for one row within a statement, or
// has side effects. Constructors fold operations on constants that do not depend on the Context.
func IsVolatile(root Expr) bool { panic("unimplemented") }

// Aggregate is an aggregate function applied to an argument.
type Aggregate struct {
	Name string
	// Argument is nil for count(*).
	Argument Expr
}

// IsAggregate reports whether name is an aggregate function.
func IsAggregate(name string) bool { panic("unimplemented") }

// NewAggregate resolves an aggregate function. arguments is empty for count(*). The caller
// implements DISTINCT and FILTER by choosing which values to add.
func NewAggregate(name string, arguments []Expr) (*Aggregate, error) { panic("unimplemented") }

// Type returns the type of the result.
func (a *Aggregate) Type() types.Type { panic("unimplemented") }

func (a *Aggregate) String() string { panic("unimplemented") }

// WithArgument returns a copy of a with another argument of the same type.
func (a *Aggregate) WithArgument(argument Expr) *Aggregate { panic("unimplemented") }

// NewAccumulator returns the state for one group.
func (a *Aggregate) NewAccumulator() Accumulator { panic("unimplemented") }

// Accumulator computes an aggregate over one group.
type Accumulator interface {
	// Add adds a value of the argument, which may be NULL, and copies what it keeps. count(*)
	// ignores the value.
	Add(value types.Datum) error
	// GetResult returns the aggregate, which is valid until the next Add or Reset.
	GetResult() (types.Datum, error)
	// GetSize returns the bytes that the accumulator occupies.
	GetSize() int
	Reset()
}
