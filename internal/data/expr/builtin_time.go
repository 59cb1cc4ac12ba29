package expr

import (
	"math"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
)

// addTimeFunctions registers those of the type time.
func (r registry) addTimeFunctions() {
	clock, integer := types.Time, types.Int4
	r.addCommutative("+", clock, newTimeShift(1), clock, types.Interval)
	r.add("-", clock, newTimeShift(-1), clock, types.Interval)
	r.add("-", types.Interval, func(ctx *Context, values arguments) (types.Datum, error) {
		return convertTimeToInterval(ctx, types.NewInt(values[0].Int()-values[1].Int()))
	}, clock, clock)
	shiftDate := newTimestampShift(types.Date, 1)
	r.addCommutative("+", types.Timestamp, func(ctx *Context, values arguments) (types.Datum, error) {
		values[1], _ = convertTimeToInterval(ctx, values[1])
		return shiftDate(ctx, values)
	}, types.Date, clock)
	r.addStable("localtime", clock, func(ctx *Context, _ arguments) (types.Datum, error) {
		return convertInstantToTime(ctx, types.NewInt(ctx.TransactionTime))
	})
	r.add("extract", types.Numeric, newExtraction(clock, types.Numeric), types.Text, clock)
	r.add("date_part", types.Float8, newExtraction(clock, types.Float8), types.Text, clock)
	r.add("make_time", clock, makeTime, integer, integer, types.Float8)
	// These give a time with time zone.
	r.add("timezone", clock, nil, types.Text, clock)
	r.add("timezone", clock, nil, types.Interval, clock)
	r.add("timezone", clock, nil, clock)
	r.add("current_time", clock, nil)
}

func newTimeShift(sign int64) evaluator {
	return func(ctx *Context, values arguments) (types.Datum, error) {
		distance, err := convertIntervalToTime(ctx, values[1])
		return types.NewInt(datetime.WrapTime(values[0].Int() + sign*distance.Int())), err
	}
}

func makeTime(_ *Context, values arguments) (types.Datum, error) {
	hours, minutes, seconds := values[0].Int(), values[1].Int(), values[2].Float()
	clock := hours*datetime.Hour + minutes*datetime.Minute + int64(math.RoundToEven(seconds*float64(datetime.Second)))
	if hours < 0 || hours > 24 || minutes < 0 || minutes > 59 || !(seconds >= 0 && seconds <= 60) || clock > datetime.Day {
		return types.Null, sqlerror.Newf(pgerrcode.DatetimeFieldOverflow, "time field value out of range: %d:%02d:%02g", hours, minutes, seconds)
	}
	return types.NewInt(clock), nil
}

// findTimeCast is findCast between time and another type that is not text.
func findTimeCast(source, target types.Type) cast {
	switch {
	case target == types.Interval:
		return cast{context: Implicit, convert: convertTimeToInterval}
	case source == types.Interval:
		return cast{context: Assignment, convert: convertIntervalToTime}
	case source == types.Timestamp:
		return cast{context: Assignment, convert: convertTimestampToTime}
	case source == types.TimestampTZ:
		return cast{context: Assignment, convert: convertInstantToTime, volatility: stable}
	}
	return cast{context: never}
}

func convertTimeToInterval(_ *Context, value types.Datum) (types.Datum, error) {
	return types.NewIntervalResult(datetime.Interval{Microseconds: value.Int()}, nil)
}

func convertIntervalToTime(_ *Context, value types.Datum) (types.Datum, error) {
	if !value.Interval().IsFinite() {
		return types.Null, sqlerror.New(pgerrcode.DatetimeFieldOverflow, "an infinite interval has no time of day")
	}
	return types.NewInt(datetime.WrapTime(value.Interval().Microseconds)), nil
}

func convertTimestampToTime(_ *Context, value types.Datum) (types.Datum, error) {
	if !datetime.IsFinite(value.Int()) {
		return types.Null, nil
	}
	return types.NewInt(datetime.WrapTime(value.Int())), nil
}

func convertInstantToTime(ctx *Context, value types.Datum) (types.Datum, error) {
	return convertTimestampToTime(ctx, types.NewInt(datetime.ConvertToLocal(value.Int(), ctx.Location)))
}

// areTimeAndInterval reports whether the two types are time and interval in either order. The one converts implicitly to
// the other, but they have no common type.
func areTimeAndInterval(left, right types.Type) bool {
	return left.Kind == types.KindTime && right.Kind == types.KindInterval || left.Kind == types.KindInterval && right.Kind == types.KindTime
}
