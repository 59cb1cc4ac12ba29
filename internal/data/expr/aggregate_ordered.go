package expr

import (
	"slices"
	"strings"
	"unsafe"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// OrderKey is one key of the ORDER BY in an aggregate call.
type OrderKey struct {
	Value                  Expr
	Descending, NullsFirst bool
}

// DependsOnOrder reports whether the order of the values shows in the result.
func (a *Aggregate) DependsOnOrder() bool { return a.GetPartialName() == "" }

// RemovesDuplicates reports whether a is a result of WithOrder with isDistinct.
func (a *Aggregate) RemovesDuplicates() bool { return a.prefix == distinctPrefix }

const distinctPrefix = "DISTINCT "

// WithOrder returns an aggregate that takes the values of a group in the order of keys. With
// isDistinct it takes equal ones once, and keys, which may be empty, must be among its arguments.
func (a *Aggregate) WithOrder(keys []OrderKey, isDistinct bool) (*Aggregate, error) {
	var texts []string
	for _, key := range keys {
		if isDistinct && !slices.ContainsFunc(a.arguments, key.matchesArgument) {
			return nil, sqlerror.New(pgerrcode.InvalidColumnReference, "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list")
		}
		texts = append(texts, key.String())
	}
	result := *a
	if len(keys) > 0 {
		result.suffix = " ORDER BY " + strings.Join(texts, ", ")
	}
	if isDistinct {
		result.prefix = distinctPrefix
		for _, argument := range a.arguments {
			keys = append(slices.Clip(keys), OrderKey{Value: argument})
		}
	}
	// The accumulator gets the argument and the keys as one packed sequence.
	fields := &ArrayConstructor{Elements: []Expr{a.Argument}, DataType: types.Bytea}
	comparators := make([]types.Comparator, len(keys))
	for i, key := range keys {
		fields.Elements, comparators[i] = append(fields.Elements, key.Value), key.getComparator()
	}
	result.Argument, result.newAccumulator = fields, func() Accumulator {
		return &orderedAccumulator{inner: a.NewAccumulator(), comparators: comparators, isDistinct: isDistinct}
	}
	return &result, nil
}

// matchesArgument reports whether argument is the key, apart from a cast to text, which for char(n) drops the padding.
func (k OrderKey) matchesArgument(argument Expr) bool {
	value := k.Value
	if value.Type().IsText() && argument.Type() == types.Text {
		value, _ = NewCast(value, types.Text, Implicit) // Every text type has this cast.
	}
	return AreEqual(StripRelabel(argument), StripRelabel(value))
}

func (k OrderKey) String() string {
	text := k.Value.String()
	if k.Descending {
		text += " DESC"
	}
	switch {
	case k.NullsFirst && !k.Descending:
		text += " NULLS FIRST"
	case !k.NullsFirst && k.Descending:
		text += " NULLS LAST"
	}
	return text
}

func (k OrderKey) getComparator() types.Comparator {
	compare := types.GetComparator(k.Value.Type())
	return func(left, right types.Datum) int {
		return types.CompareInOrder(compare, left, right, k.Descending, k.NullsFirst)
	}
}

// orderedAccumulator buffers the values of a group, and passes them to inner when the result is needed.
type orderedAccumulator struct {
	inner       Accumulator
	comparators []types.Comparator
	isDistinct  bool
	// rows has the packed argument and keys of each value.
	rows     [][]byte
	rowBytes int
}

func (o *orderedAccumulator) Add(fields types.Datum) error {
	o.rows, o.rowBytes = append(o.rows, slices.Clone(fields.Bytes())), o.rowBytes+len(fields.Bytes())
	return nil
}

func (o *orderedAccumulator) compareRows(left, right []byte) int {
	_, leftOffset := types.ReadPacked(left, 0)
	_, rightOffset := types.ReadPacked(right, 0)
	for _, compare := range o.comparators {
		var leftKey, rightKey types.Datum
		leftKey, leftOffset = types.ReadPacked(left, leftOffset)
		rightKey, rightOffset = types.ReadPacked(right, rightOffset)
		if order := compare(leftKey, rightKey); order != 0 {
			return order
		}
	}
	return 0
}

func (o *orderedAccumulator) GetResult() (types.Datum, error) {
	slices.SortStableFunc(o.rows, o.compareRows)
	o.inner.Reset()
	for i, row := range o.rows {
		if o.isDistinct && i > 0 && o.compareRows(o.rows[i-1], row) == 0 {
			continue
		}
		value, _ := types.ReadPacked(row, 0)
		if err := o.inner.Add(value); err != nil {
			return types.Null, err
		}
	}
	return o.inner.GetResult()
}

// GetSize counts the rows twice, for the copy that inner makes of them.
func (o *orderedAccumulator) GetSize() int {
	return int(unsafe.Sizeof(*o)) + cap(o.rows)*int(unsafe.Sizeof(o.rows)) + 2*o.rowBytes
}

func (o *orderedAccumulator) Reset() { o.rows, o.rowBytes = nil, 0 }

// newStringAggregate resolves string_agg, whose accumulator gets a value and its delimiter as an array.
func newStringAggregate(aggregate *Aggregate) (_ *Aggregate, err error) {
	isBytea := func(argument Expr) bool { return argument.Type() == types.Bytea }
	aggregate.result = types.Text
	if slices.ContainsFunc(aggregate.arguments, isBytea) {
		aggregate.result = types.Bytea
	}
	isOtherType := func(argument Expr) bool {
		return argument.Type() != types.Unknown && !isBytea(argument) && (!argument.Type().IsText() || aggregate.result != types.Text)
	}
	if len(aggregate.arguments) != 2 || slices.ContainsFunc(aggregate.arguments, isOtherType) {
		return nil, newUndefinedFunctionError(aggregate.Name, aggregate.arguments)
	}
	aggregate.arguments, err = castAll(aggregate.arguments, aggregate.result, Implicit)
	if err != nil {
		return nil, err
	}
	aggregate.Argument = &ArrayConstructor{Elements: aggregate.arguments, DataType: aggregate.result.Array()}
	aggregate.newAccumulator = func() Accumulator { return &concatenation{} }
	return aggregate, nil
}

// concatenation implements string_agg.
type concatenation struct {
	text     []byte
	hasValue bool
}

func (c *concatenation) Add(pair types.Datum) error {
	value, offset := types.ReadPacked(pair.Bytes(), 0)
	if value.IsNull() {
		return nil
	}
	if delimiter, _ := types.ReadPacked(pair.Bytes(), offset); c.hasValue {
		c.text = append(c.text, delimiter.Bytes()...)
	}
	c.text, c.hasValue = append(c.text, value.Bytes()...), true
	return checkSize(int64(len(c.text)), maxValueBytes)
}

func (c *concatenation) GetResult() (types.Datum, error) {
	if !c.hasValue {
		return types.Null, nil
	}
	return types.NewBytes(c.text), nil
}
func (c *concatenation) GetSize() int { return int(unsafe.Sizeof(*c)) + cap(c.text) }
func (c *concatenation) Reset()       { c.text, c.hasValue = c.text[:0], false }
