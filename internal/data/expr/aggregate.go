package expr

import (
	"math"
	"slices"
	"strings"
	"unsafe"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
	"ordex.invalid/ordex.git/internal/data/types/decimal"
)

// Aggregate is an aggregate function applied to an argument.
type Aggregate struct {
	Name string
	// Argument is what the accumulator takes. It is nil for count(*).
	Argument Expr
	// arguments are those of the call, and prefix and suffix the text around them.
	arguments      []Expr
	prefix, suffix string
	result         types.Type
	newAccumulator func() Accumulator
}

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

var (
	supportedAggregates   = strings.Fields("count sum avg min max bool_and bool_or every array_agg string_agg json_agg jsonb_agg json_object_agg jsonb_object_agg")
	varianceAggregates    = strings.Fields("stddev stddev_pop stddev_samp variance var_pop var_samp")
	unsupportedAggregates = strings.Fields("bit_and bit_or any_value")
)

// IsAggregate reports whether name is an aggregate function.
func IsAggregate(name string) bool {
	return slices.Contains(supportedAggregates, name) || slices.Contains(varianceAggregates, name) ||
		slices.Contains(regressionAggregates, name) || slices.Contains(unsupportedAggregates, name)
}

// NewAggregate resolves an aggregate function. arguments is empty for count(*). The caller
// implements DISTINCT and FILTER by choosing which values to add.
func NewAggregate(name string, arguments []Expr) (*Aggregate, error) {
	aggregate := &Aggregate{Name: name, arguments: arguments, result: types.Int8}
	switch {
	case slices.Contains(unsupportedAggregates, name):
		return nil, sqlerror.NewUnsupported("aggregate function " + name)
	case name == "count" && len(arguments) == 0:
		aggregate.newAccumulator = func() Accumulator { return &counter{countsNull: true} }
		return aggregate, nil
	case IsJSONFunction(name):
		return newJSONAggregate(aggregate)
	case name == "string_agg":
		return newStringAggregate(aggregate)
	case slices.Contains(regressionAggregates, name):
		return newRegressionAggregate(aggregate)
	case len(arguments) != 1:
		return nil, newUndefinedFunctionError(name, arguments)
	}
	isBoolean := strings.HasPrefix(name, "bool_") || name == "every"
	argumentType := arguments[0].Type().Base()
	switch {
	case argumentType == types.Time && (name == "sum" || name == "avg"):
		argumentType = types.Interval
	case argumentType != types.Unknown:
	case name == "sum" || name == "avg" || name == "array_agg":
		return nil, sqlerror.Newf(pgerrcode.AmbiguousFunction, "function %s(unknown) is not unique", name).WithHint(castHint)
	case isBoolean:
		argumentType = types.Bool
	default:
		argumentType = types.Text
	}
	aggregate.Argument = arguments[0]
	if aggregate.Argument.Type().Base() != argumentType {
		var err error
		aggregate.Argument, err = NewCast(arguments[0], argumentType, Implicit)
		if err != nil {
			return nil, err
		}
		aggregate.arguments = []Expr{aggregate.Argument}
	}

	switch {
	case name == "count":
		aggregate.newAccumulator = func() Accumulator { return &counter{} }
	case slices.Contains(varianceAggregates, name):
		aggregate.result, aggregate.newAccumulator = resolveVariance(name, argumentType)
	case name == DistributionName && argumentType.IsArray:
		return nil, sqlerror.NewUnsupported("WITHIN GROUP with an array")
	case name == DistributionName:
		aggregate.result, aggregate.newAccumulator = resolveDistribution(argumentType)
	case name == "sum" || name == "avg":
		aggregate.result, aggregate.newAccumulator = resolveSum(argumentType, name == "avg")
	case name == "array_agg" && argumentType.IsArray:
		return nil, sqlerror.NewUnsupported("array_agg of arrays")
	case name == "array_agg":
		aggregate.result, aggregate.newAccumulator = argumentType.Array(), func() Accumulator { return &collector{} }
	case isBoolean == (argumentType == types.Bool) && argumentType != types.UUID && argumentType != types.Void && !argumentType.IsJSON() && !argumentType.IsTextSearch():
		direction, compare := -1, types.GetComparator(argumentType)
		if name == "max" || name == "bool_or" {
			direction = 1
		}
		aggregate.result = argumentType
		aggregate.result.Identifier = types.NoIdentifier
		if argumentType.IsText() && argumentType.Kind != types.KindBpchar {
			aggregate.result = types.Text
		}
		aggregate.newAccumulator = func() Accumulator { return &extremum{compare: compare, direction: direction} }
	}
	if aggregate.newAccumulator == nil {
		return nil, newUndefinedFunctionError(name, arguments)
	}
	return aggregate, nil
}

// resolveSum returns the result type and accumulator of sum or avg, or a nil function.
func resolveSum(argument types.Type, isAverage bool) (types.Type, func() Accumulator) {
	result := argument
	switch {
	case argument.Kind == types.KindOID || !argument.IsNumber() && argument != types.Interval:
		return result, nil
	case argument.IsFloat() && isAverage:
		result = types.Float8
	case argument.IsInteger() && (isAverage || argument == types.Int8):
		result = types.Numeric
	case argument.IsInteger():
		result = types.Int8
	}
	return result, func() Accumulator { return &summation{argument: argument, result: result, isAverage: isAverage} }
}

// Type returns the type of the result.
func (a *Aggregate) Type() types.Type { return a.result }

func (a *Aggregate) String() string {
	if a.Argument == nil {
		return a.Name + "(*)"
	}
	return a.Name + "(" + a.prefix + joinStrings(a.arguments, ", ") + a.suffix + ")"
}

// NewAccumulator returns the state for one group.
func (a *Aggregate) NewAccumulator() Accumulator { return a.newAccumulator() }

type counter struct {
	countsNull bool
	count      int64
}

func (c *counter) Add(value types.Datum) error {
	if c.countsNull || !value.IsNull() {
		c.count++
	}
	return nil
}
func (c *counter) GetResult() (types.Datum, error) { return types.NewInt(c.count), nil }
func (c *counter) GetSize() int                    { return int(unsafe.Sizeof(*c)) }
func (c *counter) Reset()                          { c.count = 0 }

// extremum keeps the greatest (direction 1) or least (direction -1) value.
type extremum struct {
	compare   types.Comparator
	direction int
	value     types.Datum
	buffer    []byte
}

func (e *extremum) Add(value types.Datum) error {
	// Of equal values, such as 1.0 and 1.00, PostgreSQL keeps the last.
	if !value.IsNull() && (e.value.IsNull() || e.compare(value, e.value) != -e.direction) {
		e.buffer = e.buffer[:0]
		e.value = value.CopyTo(&e.buffer)
	}
	return nil
}
func (e *extremum) GetResult() (types.Datum, error) { return e.value, nil }
func (e *extremum) GetSize() int                    { return int(unsafe.Sizeof(*e)) + cap(e.buffer) }
func (e *extremum) Reset()                          { e.value = types.Null }

// collector implements array_agg.
type collector struct{ packed []byte }

func (c *collector) Add(value types.Datum) error {
	c.packed = value.AppendPacked(c.packed)
	return nil
}

func (c *collector) GetResult() (types.Datum, error) {
	if len(c.packed) == 0 {
		return types.Null, nil
	}
	return types.NewBytes(c.packed), nil
}
func (c *collector) GetSize() int { return int(unsafe.Sizeof(*c)) + cap(c.packed) }
func (c *collector) Reset()       { c.packed = c.packed[:0] }

// summation implements sum and avg. It uses the totals that fit its argument type.
type summation struct {
	argument, result types.Type
	isAverage        bool
	count            int64
	// integerTotal moves into decimalTotal whenever it would overflow.
	integerTotal  int64
	decimalTotal  decimal.Sum
	floatTotal    float64
	intervalTotal datetime.Interval
}

func (s *summation) Add(value types.Datum) (err error) {
	if value.IsNull() {
		return nil
	}
	switch s.count++; {
	case s.argument.IsInteger():
		total, isExact := addIntegers(s.integerTotal, value.Int())
		if !isExact {
			s.decimalTotal.AddInt(s.integerTotal)
			total = value.Int()
		}
		s.integerTotal = total
	case s.argument.IsFloat():
		total := s.floatTotal + value.Float()
		if s.count == 1 && !s.isAverage {
			total = value.Float() // A sum of negative zeros is negative zero.
		} else if s.result == types.Float4 {
			total = float64(float32(total))
		}
		_, err = checkFloat(total, math.IsInf(s.floatTotal, 0) || math.IsInf(value.Float(), 0), true)
		s.floatTotal = total
	case s.argument == types.Numeric:
		s.decimalTotal.Add(value.Numeric())
	default:
		s.intervalTotal, err = s.intervalTotal.Add(value.Interval(), 1)
	}
	return err
}

func (s *summation) GetResult() (types.Datum, error) {
	switch {
	case s.count == 0:
		return types.Null, nil
	case s.argument.IsFloat() && s.isAverage:
		return types.NewFloat(s.floatTotal / float64(s.count)), nil
	case s.argument.IsFloat():
		return types.NewFloat(s.floatTotal), nil
	case s.argument == types.Interval && s.isAverage:
		return types.NewIntervalResult(s.intervalTotal.Divide(float64(s.count)))
	case s.argument == types.Interval:
		return types.NewIntervalResult(s.intervalTotal, nil)
	}
	s.decimalTotal.AddInt(s.integerTotal)
	s.integerTotal = 0
	total, err := s.decimalTotal.GetResult()
	switch {
	case err != nil:
		return types.Null, err
	case s.isAverage:
		return types.NewNumericResult(decimal.Divide(total, decimal.FromInt(s.count, 0)))
	case s.result == types.Int8:
		return bigintRange.check(total.ToInt(decimal.TowardZero))
	}
	return types.NewBytes(total), nil
}

var bigintRange = newIntegerRange(types.Int8)

func (s *summation) GetSize() int { return int(unsafe.Sizeof(*s)) + s.decimalTotal.GetHeapSize() }
func (s *summation) Reset() {
	*s = summation{argument: s.argument, result: s.result, isAverage: s.isAverage}
}
