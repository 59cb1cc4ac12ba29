// Package pushdown evaluates filters, projections and partial aggregates on index entries at the store.
//
// The gateway compiles a Template once per plan, and binds it to a program once per execution. The
// filter's column-free subexpressions, its operands, are evaluated by the gateway, so a program
// holds only comparisons and boolean logic, which cannot fail and do not depend on the session.
// The store rebuilds the filter with the constructors of package expr, so both sides share one
// definition of every operator.
//
// A program is a sequence of packed values (types.Datum.AppendPacked): the template as bytes, then
// the operands. The template is such a sequence too:
//
//	format version, slot count, operand count
//	projection decoder, or NULL to keep the value
//	filter decoder and the filter's nodes in prefix order, or NULL without a filter
//	the sample level and the Aggregation, if there is either; a store may ignore both
package pushdown

import (
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

const formatVersion = 1

// A node is an opcode and two integers, followed by its operand nodes. Comparisons come last.
const (
	opcodeColumn     = iota // slot, type OID
	opcodeOperand           // operand index, type OID
	opcodeAnd               // node count
	opcodeOr                // node count
	opcodeNot               // node count
	opcodeNullTest          // node count, is negated
	opcodeLike              // node count, ignores case
	opcodeComparison        // node count (both rows), operator
	opcodeAny               // node count, operator
	opcodeAll               // node count, operator
)

// maxDepth bounds the nesting of a filter, and so the store's recursion.
const maxDepth = 64

// CanPush reports whether the store can evaluate the condition on entries whose columns are
// decoded into slots. It cannot if condition reads another slot or can fail.
func CanPush(condition expr.Expr, slots []encoding.ColumnSlot) bool {
	// One level is left for the conjunction that joins pushed conditions.
	return (&compiler{available: slots}).compileNode(condition, 1)
}

// Template is the part of a program that is the same for all executions of a plan. It is immutable.
type Template struct {
	packed   []byte
	operands []operand
}

type operand struct {
	expression    expr.Expr
	isLikePattern bool
	// convert, unless it is nil, turns the value or its elements into the type of the column that
	// it is compared with.
	convert types.KeyConverter
}

func (o operand) evaluate(ctx *expr.Context) (types.Datum, error) {
	value, err := o.expression.Eval(ctx, nil)
	switch {
	case err != nil || value.IsNull():
		return value, err
	case o.isLikePattern:
		return value, expr.CheckLikePattern(value.Text())
	case o.expression.Type().IsArray:
	case o.convert == nil:
		return value, nil
	default:
		return o.convertValue(ctx, value)
	}
	// A store sorts a long list for each request, which takes linear time if it is sorted already.
	elements, compare := types.AppendElements(nil, value), types.GetComparator(o.expression.Type().Element())
	slices.SortFunc(elements, func(left, right types.Datum) int { return types.CompareInOrder(compare, left, right, false, false) })
	for index := 0; index < len(elements) && o.convert != nil && err == nil; index++ {
		if !elements[index].IsNull() {
			elements[index], err = o.convertValue(ctx, elements[index])
		}
	}
	return types.NewArray(elements), err
}

func (o operand) convertValue(ctx *expr.Context, value types.Datum) (types.Datum, error) {
	converted, fit := o.convert(value, &ctx.Environment)
	if fit != types.FitExact {
		return types.Null, sqlerror.New(pgerrcode.NumericValueOutOfRange, "value is out of range for type double precision")
	}
	return converted, nil
}

// NewTemplate compiles filter, which is nil or satisfies CanPush for slots, and a projection that
// keeps the table columns at the positions outputColumns; the others must not be decoded.
// aggregation may be nil. It returns nil if the program would not be worth sending.
func NewTemplate(layout *encoding.IndexLayout, slots []encoding.ColumnSlot, filter expr.Expr, outputColumns []int,
	aggregation *Aggregation) (*Template, error) {
	outputSlots := make([]encoding.ColumnSlot, len(outputColumns))
	for index, column := range outputColumns {
		outputSlots[index].Column = column
	}
	projection, err := encoding.NewDecoder(layout, outputSlots)
	if err != nil {
		return nil, err
	}
	var packedProjection, packedFilterDecoder types.Datum
	skippedTypes := projection.ListSkippedTypes(layout)
	// By itself, a projection saves more than it costs only if it drops a field that can be long.
	if filter == nil && aggregation == nil && !slices.ContainsFunc(skippedTypes, func(skipped types.Type) bool { return !skipped.IsScalar() }) {
		return nil, nil
	}
	if len(skippedTypes) > 0 {
		packedProjection = types.NewBytes(projection.AppendPacked(nil))
	}

	state := &compiler{available: slots}
	if filter != nil {
		if !state.compileNode(filter, 0) {
			return nil, newProgramError("filter " + filter.String() + " cannot be evaluated by a store")
		}
		decoder, err := encoding.NewDecoder(layout, state.used)
		if err != nil {
			return nil, err
		}
		packedFilterDecoder = types.NewBytes(decoder.AppendPacked(nil))
	}
	body := appendIntegers(nil, formatVersion, len(state.used), len(state.operands))
	body = append(packedFilterDecoder.AppendPacked(packedProjection.AppendPacked(body)), state.nodes...)
	if aggregation != nil {
		if body, err = aggregation.appendPacked(appendIntegers(body, 0), layout); err != nil {
			return nil, err
		}
	}
	return &Template{packed: types.NewBytes(body).AppendPacked(nil), operands: state.operands}, nil
}

// GetSampleLevel returns a pseudorandom function of key that is at least n for one key in 2^n.
func GetSampleLevel(key []byte) int { return bits.LeadingZeros64(xxhash.Sum64(key)) }

// NewSampleProgram returns a program that lets a store drop the entries below a sample level.
func NewSampleProgram(level int) []byte {
	body := types.Null.AppendPacked(types.Null.AppendPacked(appendIntegers(nil, formatVersion, 0, 0)))
	return types.NewBytes(appendIntegers(body, level)).AppendPacked(nil)
}

// AppendProgram appends the program for one execution, with the filter's column-free
// subexpressions evaluated in ctx. A nil Template appends nothing.
func (t *Template) AppendProgram(program []byte, ctx *expr.Context) ([]byte, error) {
	if t == nil {
		return program, nil
	}
	program = append(program, t.packed...)
	for _, operand := range t.operands {
		value, err := operand.evaluate(ctx)
		if err != nil {
			return nil, err
		}
		program = value.AppendPacked(program)
	}
	return program, nil
}

func appendIntegers(buffer []byte, values ...int) []byte {
	for _, value := range values {
		buffer = types.NewInt(int64(value)).AppendPacked(buffer)
	}
	return buffer
}

// compiler serializes a filter, and numbers the columns that it reads from zero.
type compiler struct {
	available []encoding.ColumnSlot
	used      []encoding.ColumnSlot
	operands  []operand
	nodes     []byte
}

// compileNode appends node, and reports whether the store can evaluate it.
func (c *compiler) compileNode(node expr.Expr, depth int) bool {
	if depth > maxDepth {
		return false
	}
	if !expr.HasColumn(node) {
		return c.compileOperand(operand{expression: node}, node.Type())
	}
	if column, ok := node.(*expr.Column); ok {
		return c.compileColumn(column)
	}
	opcode, argument, ok := describeNode(node)
	if !ok {
		return false
	}
	children := node.Operands()
	c.nodes = appendIntegers(c.nodes, opcode, len(children), argument)
	for index, child := range children {
		switch {
		case opcode == opcodeLike && index == 1:
			ok = c.compileOperand(operand{expression: child, isLikePattern: true}, child.Type())
		case opcode >= opcodeComparison:
			ok = c.compileComparand(child, children[(index+len(children)/2)%len(children)].Type(), depth+1)
		default:
			ok = c.compileNode(child, depth+1)
		}
		if !ok {
			return false
		}
	}
	return true
}

// compileComparand appends one side of a comparison. Two conversions to otherType must not happen
// at the store: that to timestamptz needs the time zone, and that of a numeric to a float can fail.
// The gateway does them, which it can only for an operand.
func (c *compiler) compileComparand(node expr.Expr, otherType types.Type, depth int) bool {
	source, target := node.Type().Element(), otherType.Element().Base()
	if source.Kind >= target.Kind || source.Kind != types.KindNumeric && target != types.TimestampTZ {
		return c.compileNode(node, depth)
	}
	convert, _ := types.GetKeyConverter(source, target)
	if node.Type().IsArray {
		target = target.Array()
	}
	return c.compileOperand(operand{expression: node, convert: convert}, target)
}

func (c *compiler) compileOperand(value operand, dataType types.Type) bool {
	c.nodes = appendIntegers(c.nodes, opcodeOperand, len(c.operands), int(dataType.OID()))
	c.operands = append(c.operands, value)
	return !expr.HasColumn(value.expression) && !expr.IsVolatile(value.expression)
}

func (c *compiler) compileColumn(column *expr.Column) bool {
	index := slices.IndexFunc(c.available, func(pair encoding.ColumnSlot) bool { return pair.Slot == column.Slot })
	if index < 0 {
		return false
	}
	position := c.available[index].Column
	slot := slices.IndexFunc(c.used, func(pair encoding.ColumnSlot) bool { return pair.Column == position })
	if slot < 0 {
		slot = len(c.used)
		c.used = append(c.used, encoding.ColumnSlot{Column: position, Slot: slot})
	}
	c.nodes = appendIntegers(c.nodes, opcodeColumn, slot, int(column.Type().OID()))
	return true
}

func describeNode(node expr.Expr) (opcode, argument int, ok bool) {
	switch node := node.(type) {
	case *expr.And:
		return opcodeAnd, 0, true
	case *expr.Or:
		return opcodeOr, 0, true
	case *expr.Not:
		return opcodeNot, 0, true
	case *expr.NullTest:
		return opcodeNullTest, int(types.NewBool(node.IsNegated).Int()), true
	case *expr.Like:
		return opcodeLike, int(types.NewBool(node.IgnoreCase).Int()), true
	case *expr.Comparison:
		return opcodeComparison, int(node.Operator), true
	case *expr.RowComparison:
		return opcodeComparison, int(node.Operator), true
	case *expr.Quantified:
		if node.IsAll {
			return opcodeAll, int(node.Operator), true
		}
		return opcodeAny, int(node.Operator), true
	}
	return 0, 0, false
}
