package pushdown

import (
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/data/types"
)

// blockColumns has the slots of one decoder for the rows of a block. A slot is decoded at its first use, for the rows
// that are selected then, so later uses must not add rows.
type blockColumns struct {
	decoder *encoding.Decoder
	context *expr.Context
	block   *segment.Block
	columns []blockColumn
	row     []types.Datum
	// These describe the expressions on the columns.
	truncations []*truncationCache
	vectorCount int
}

type blockColumn struct {
	vector    types.Vector
	isDecoded bool
}

func newBlockColumns(decoder *encoding.Decoder, slotCount int, context *expr.Context) *blockColumns {
	return &blockColumns{decoder: decoder, context: context, columns: make([]blockColumn, slotCount), row: make([]types.Datum, slotCount)}
}

// forgetResults follows a change of the operands.
func (c *blockColumns) forgetResults() {
	for _, cache := range c.truncations {
		cache.intervals = nil
	}
}

func (c *blockColumns) loadBlock(block *segment.Block) {
	c.block = block
	for slot := range c.columns {
		c.columns[slot].isDecoded = false
	}
}

func (c *blockColumns) tryDecodeSlot(slot int, indexes []int) bool {
	column := &c.columns[slot]
	if !column.isDecoded {
		source, isFound := c.decoder.FindSource(slot)
		column.isDecoded = isFound && c.block.DecodeColumn(&column.vector, &source, indexes)
	}
	return column.isDecoded
}

// vectorExpr evaluates an expression for many rows. It has no operators of its own, and calls those of package expr as rarely as it can.
type vectorExpr struct {
	node    expr.Expr
	columns *blockColumns
	slots   []int
	// truncation is nil unless node rounds a timestamp column.
	truncation *truncationCache
	// arguments is nil unless node is a call of scalars.
	arguments []*vectorExpr
	result    types.Vector
}

func newVectorExpr(node expr.Expr, columns *blockColumns) *vectorExpr {
	node = expr.StripRelabel(node)
	v := &vectorExpr{node: node, columns: columns}
	columns.vectorCount++
	expr.Walk(node, func(child expr.Expr) bool {
		if column, isColumn := child.(*expr.Column); isColumn && !slices.Contains(v.slots, column.Slot) {
			v.slots = append(v.slots, column.Slot)
		}
		return true
	})
	// A store's context is always in UTC.
	if guarded, isGuarded := node.(*utcOnly); isGuarded {
		node = guarded.Expr
	}
	call, isCall := node.(*expr.Call)
	if !isCall {
		return v
	}
	if _, isColumn := call.FindTruncatedArgument().(*expr.Column); isColumn && !slices.ContainsFunc(call.Arguments[:len(call.Arguments)-1], expr.HasColumn) {
		v.truncation = &truncationCache{}
		columns.truncations = append(columns.truncations, v.truncation)
	} else if node == v.node && call.HasScalarForm() {
		for _, argument := range call.Arguments {
			v.arguments = append(v.arguments, newVectorExpr(argument, columns))
		}
	}
	return v
}

// evaluate returns the values of the rows at indexes, which is not empty. It returns nil if they must be evaluated as rows.
func (v *vectorExpr) evaluate(indexes []int) *types.Vector {
	c := v.columns
	for _, slot := range v.slots {
		if !c.tryDecodeSlot(slot, indexes) {
			return nil
		}
	}
	if column, isColumn := v.node.(*expr.Column); isColumn {
		return &c.columns[column.Slot].vector
	}
	if v.truncation != nil && v.tryTruncate(indexes) || v.arguments != nil && v.tryCallScalars(indexes) || len(v.slots) == 0 && v.tryRepeatScalar(indexes) {
		return &v.result
	}
	var err error
	if len(v.slots) == 1 && c.columns[v.slots[0]].vector.Kind != types.GeneralVector {
		err = v.evaluateDistinct(&c.columns[v.slots[0]].vector, indexes)
	} else {
		v.result.Reset(types.GeneralVector, c.block.RowCount())
		for position := 0; position < len(indexes) && err == nil; position++ {
			v.result.Values[indexes[position]], err = v.evaluateRow(indexes[position])
		}
	}
	if err != nil {
		return nil
	}
	return &v.result
}

func (v *vectorExpr) evaluateRow(index int) (types.Datum, error) {
	c := v.columns
	for _, slot := range v.slots {
		c.row[slot] = c.columns[slot].vector.GetValue(index)
	}
	return v.node.Eval(c.context, c.row)
}

// evaluateDistinct reuses the results of recent equal inputs. The code of a result is the index for which it was evaluated.
func (v *vectorExpr) evaluateDistinct(input *types.Vector, indexes []int) (err error) {
	result := &v.result
	result.Reset(types.CodedVector, len(input.Integers))
	// An element of recent is 0, or an index plus 1.
	var recent [256]uint16
	for _, index := range indexes {
		code := input.Integers[index]
		entry := &recent[hashCode(code)]
		if *entry == 0 || input.Integers[*entry-1] != code {
			*entry = uint16(index + 1)
			if result.Values[index], err = v.evaluateRow(index); err != nil {
				return err
			}
		}
		result.Values[index], result.Integers[index] = result.Values[*entry-1], int64(*entry-1)
	}
	return nil
}

func hashCode(code int64) uint8 { return uint8(uint64(code) * 0x9e3779b97f4a7c15 >> 56) }

func (v *vectorExpr) tryRepeatScalar(indexes []int) bool {
	value, err := v.evaluateRow(0)
	v.result.Reset(types.ScalarVector, v.columns.block.RowCount())
	for _, index := range indexes {
		v.result.Integers[index] = value.Int()
	}
	return err == nil && value.IsScalar()
}

func (v *vectorExpr) tryCallScalars(indexes []int) bool {
	c := v.columns
	// Each level of the expression would otherwise evaluate its rows again.
	if slices.ContainsFunc(v.slots, func(slot int) bool { return c.columns[slot].vector.Kind != types.ScalarVector }) {
		return false
	}
	var inputs [2][]int64
	for index, argument := range v.arguments {
		vector := argument.evaluate(indexes)
		if vector == nil || vector.Kind != types.ScalarVector {
			return false
		}
		inputs[index] = vector.Integers
	}
	v.result.Reset(types.ScalarVector, c.block.RowCount())
	return v.node.(*expr.Call).EvalScalars(c.context, v.result.Integers, inputs[0], inputs[len(v.arguments)-1], indexes)
}

func (v *vectorExpr) tryTruncate(indexes []int) bool {
	input := &v.columns.columns[v.slots[0]].vector
	if input.Kind != types.ScalarVector {
		return false
	}
	v.result.Reset(types.ScalarVector, len(input.Integers))
	for _, index := range indexes {
		result, intervalIndex, isFound := v.truncation.findResult(input.Integers[index])
		if !isFound {
			value, err := v.evaluateRow(index)
			if err != nil || !value.IsScalar() {
				return false
			}
			result = value.Int()
			v.truncation.addResult(intervalIndex, input.Integers[index], result)
		}
		v.result.Integers[index] = result
	}
	return true
}

func findExtremes(values []int64, indexes []int) (low, high int64) {
	low, high = math.MaxInt64, math.MinInt64
	for _, index := range indexes {
		low, high = min(low, values[index]), max(high, values[index])
	}
	return low, high
}
