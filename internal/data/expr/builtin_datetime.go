package expr

import (
	"errors"
	"math"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
	"ordex.invalid/ordex.git/internal/data/types/decimal"
)

var timestampTypes = []types.Type{types.Timestamp, types.TimestampTZ}

// getLocation returns the zone in which the calendar fields of a value of type t are computed.
func getLocation(ctx *Context, t types.Type) *time.Location {
	if t == types.TimestampTZ {
		return ctx.Location
	}
	return nil
}

// addCommutative registers an operator for both orders of its operands.
func (r registry) addCommutative(name string, result types.Type, evaluate evaluator, left, right types.Type) {
	r.addStable(name, result, evaluate, left, right)
	r.addStable(name, result, func(ctx *Context, values arguments) (types.Datum, error) {
		return evaluate(ctx, arguments{values[1], values[0]})
	}, right, left)
}

func (r registry) addDateTimeOperators() {
	date, interval := types.Date, types.Interval
	r.addCommutative("+", date, newDateShift(1), date, types.Int4)
	r.add("-", date, newDateShift(-1), date, types.Int4)
	r.add("-", types.Int4, subtractDates, date, date)
	r.addCommutative("+", types.Timestamp, newTimestampShift(date, 1), date, interval)
	r.add("-", types.Timestamp, newTimestampShift(date, -1), date, interval)
	for _, t := range timestampTypes {
		r.addCommutative("+", t, newTimestampShift(t, 1), t, interval)
		r.addStable("-", t, newTimestampShift(t, -1), t, interval)
		r.add("-", interval, func(_ *Context, values arguments) (types.Datum, error) {
			return types.NewIntervalResult(datetime.SubtractTimestamps(values[0].Int(), values[1].Int()))
		}, t, t)
	}
	for name, sign := range map[string]int64{"+": 1, "-": -1} {
		r.add(name, interval, func(_ *Context, values arguments) (types.Datum, error) {
			return types.NewIntervalResult(values[0].Interval().Add(values[1].Interval(), sign))
		}, interval, interval)
	}
	r.add("-", interval, func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewIntervalResult(datetime.Interval{}.Add(values[0].Interval(), -1))
	}, interval)
	r.addCommutative("*", interval, func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewIntervalResult(values[0].Interval().Multiply(values[1].Float()))
	}, interval, types.Float8)
	r.add("/", interval, func(_ *Context, values arguments) (types.Datum, error) {
		if values[1].Float() == 0 {
			return types.Null, decimal.ErrDivisionByZero
		}
		return types.NewIntervalResult(values[0].Interval().Divide(values[1].Float()))
	}, interval, types.Float8)
}

func newDateShift(sign int64) evaluator {
	return func(_ *Context, values arguments) (types.Datum, error) {
		if !datetime.IsFiniteDate(values[0].Int()) {
			return values[0], nil
		}
		return types.NewIntResult(datetime.CheckDate(values[0].Int() + sign*values[1].Int()))
	}
}

func subtractDates(_ *Context, values arguments) (types.Datum, error) {
	if !datetime.IsFiniteDate(values[0].Int()) || !datetime.IsFiniteDate(values[1].Int()) {
		return types.Null, sqlerror.New(pgerrcode.DatetimeFieldOverflow, "cannot subtract infinite dates")
	}
	return types.NewInt(values[0].Int() - values[1].Int()), nil
}

// newTimestampShift adds or subtracts an interval to a value of type t, which may be date.
func newTimestampShift(t types.Type, sign int64) evaluator {
	return func(ctx *Context, values arguments) (types.Datum, error) {
		timestamp := values[0].Int()
		interval, err := datetime.Interval{}.Add(values[1].Interval(), sign)
		if err == nil && t == types.Date {
			timestamp, err = datetime.CheckTimestamp(datetime.ConvertToTimestamp(timestamp))
		}
		if err != nil {
			return types.Null, err
		}
		return types.NewIntResult(datetime.AddInterval(timestamp, interval, getLocation(ctx, t)))
	}
}

func (r registry) addDateTimeFunctions() {
	text, integer, instant := types.Text, types.Int4, types.TimestampTZ
	for names, t := range map[string]types.Type{
		"now current_timestamp transaction_timestamp": instant, "localtimestamp": types.Timestamp, "current_date": types.Date,
	} {
		r.addStable(names, t, func(ctx *Context, _ arguments) (types.Datum, error) {
			return types.NewInt(types.ConvertDateTime(ctx.TransactionTime, instant.Kind, t.Kind, ctx.Location)), nil
		})
	}
	r.addStable("statement_timestamp", instant, func(ctx *Context, _ arguments) (types.Datum, error) { return types.NewInt(ctx.StatementTime), nil })
	r.addVolatile("clock_timestamp", instant, func(*Context, arguments) (types.Datum, error) {
		return types.NewInt(datetime.ConvertFromTime(time.Now())), nil
	})

	for _, t := range []types.Type{types.Date, types.Timestamp, instant, types.Interval} {
		r.addStable("extract", types.Numeric, newExtraction(t, types.Numeric), text, t)
		r.add("isfinite", types.Bool, func(_ *Context, values arguments) (types.Datum, error) {
			return types.NewBool(getInfinitySign(t, values[0]) == 0), nil
		}, t)
	}
	for _, t := range []types.Type{types.Timestamp, instant, types.Interval} {
		r.addStable("date_part", types.Float8, newExtraction(t, types.Float8), text, t)
	}
	r.addStable("date_part", types.Float8, extractFromDateAsTimestamp, text, types.Date)
	for index, t := range timestampTypes {
		r.addStable("date_trunc", t, newTruncation(t, false), text, t)
		r.add("date_bin", t, findBinStart, types.Interval, t, t)
		r.addStable("timezone", timestampTypes[1-index], newZoneConversion(t, timestampTypes[1-index]), text, t)
		r.add("timezone", timestampTypes[1-index], nil, types.Interval, t)
		r.add("timezone", timestampTypes[1-index], nil, t)
		r.addStable("age", types.Interval, newAge(t), t, t)
		r.addStable("age", types.Interval, newAge(t), t)
	}
	r.addStable("date_trunc", instant, newTruncation(instant, false), text, instant, text)
	r.addLegacyVariant("date_trunc", newTruncation(instant, true))
	r.add("date_trunc", types.Interval, nil, text, types.Interval)
	r.add("to_timestamp", instant, convertFromEpoch, types.Float8)
	r.add("to_timestamp", instant, nil, text, text)
	r.add("make_date", types.Date, makeDate, integer, integer, integer)
	parameters := []types.Type{integer, integer, integer, integer, integer, integer, types.Float8}
	r.addFunction("make_timestamp", function{result: types.Timestamp, parameters: parameters[1:], evaluateList: makeTimestamp})
	for count := range len(parameters) + 1 {
		r.addFunction("make_interval", function{result: types.Interval, parameters: parameters[:count], evaluateList: makeInterval})
	}
}

// getInfinitySign returns 1 or -1 for an infinite date, timestamp or interval, and otherwise 0.
func getInfinitySign(t types.Type, value types.Datum) int {
	scalar := value.Int()
	switch {
	case t == types.Interval && !value.Interval().IsFinite():
		scalar = value.Interval().Microseconds
	case t == types.Interval, t == types.Date && datetime.IsFiniteDate(scalar), t != types.Date && datetime.IsFinite(scalar):
		return 0
	}
	return int(scalar>>63 | 1)
}

func newUnitError(name string, t types.Type) error {
	if datetime.ParseUnit(name) == datetime.UnitNone && name != "julian" {
		return sqlerror.Newf(pgerrcode.InvalidParameterValue, "unit %q not recognized for type %s", name, t)
	}
	return sqlerror.Newf(pgerrcode.FeatureNotSupported, "unit %q not supported for type %s", name, t)
}

// extractField returns a field of value, which is ignored if it is infinite.
func extractField(ctx *Context, t types.Type, value types.Datum, unit datetime.Unit) (datetime.Field, error) {
	if t != types.Interval && getInfinitySign(t, value) != 0 {
		value = types.NewInt(0)
		if t == types.Timestamp {
			t = types.TimestampTZ // The time zone fields are NULL, not errors.
		}
	}
	switch {
	case unit == datetime.UnitNone:
		return datetime.Field{}, datetime.ErrUnit
	case t == types.Interval:
		return value.Interval().Extract(unit)
	case t == types.Time:
		return datetime.ExtractFromTime(value.Int(), unit)
	case t == types.Date:
		return datetime.ExtractFromDate(value.Int(), unit)
	default:
		return datetime.ExtractFromTimestamp(value.Int(), unit, t == types.TimestampTZ, ctx.Location)
	}
}

func newExtraction(t, result types.Type) evaluator {
	return func(ctx *Context, values arguments) (types.Datum, error) {
		unit := datetime.ParseUnit(values[0].Text())
		field, err := extractField(ctx, t, values[1], unit)
		if err != nil {
			return types.Null, newUnitError(values[0].Text(), t)
		}
		switch infinitySign := getInfinitySign(t, values[1]); {
		case infinitySign != 0 && !unit.IsMonotonic(t == types.Interval):
			return types.Null, nil
		case infinitySign != 0 && result == types.Float8:
			return types.NewFloat(math.Inf(infinitySign)), nil
		case infinitySign != 0:
			return types.NewBytes(decimal.FromFloat(math.Inf(infinitySign), 1)), nil
		case result == types.Numeric:
			return types.NewNumericResult(decimal.Add(decimal.FromInt(field.Whole, 0), decimal.FromInt(field.Fraction, field.Scale)))
		}
		return types.NewFloat(convertFieldToFloat(field, unit, t, values[1])), nil
	}
}

// convertFieldToFloat returns the result of date_part, with the same rounding errors as in PostgreSQL.
func convertFieldToFloat(field datetime.Field, unit datetime.Unit, t types.Type, value types.Datum) float64 {
	switch {
	case unit != datetime.UnitEpoch:
		return float64(field.Whole) + float64(field.Fraction)/math.Pow10(field.Scale)
	case t == types.Interval:
		return value.Interval().GetSeconds()
	case t == types.Time:
		return float64(value.Int()) / float64(datetime.Second)
	}
	if microseconds, isExact := subtractIntegers(value.Int(), datetime.UnixEpoch); isExact {
		return float64(microseconds) / float64(datetime.Second)
	}
	return (float64(value.Int()) - float64(datetime.UnixEpoch)) / float64(datetime.Second)
}

func extractFromDateAsTimestamp(ctx *Context, values arguments) (types.Datum, error) {
	timestamp, err := datetime.CheckTimestamp(datetime.ConvertToTimestamp(values[1].Int()))
	if err != nil {
		return types.Null, err
	}
	return newExtraction(types.Timestamp, types.Float8)(ctx, arguments{values[0], types.NewInt(timestamp)})
}

func newTruncation(t types.Type, isLegacy bool) evaluator {
	return func(ctx *Context, values arguments) (_ types.Datum, err error) {
		unit, location := datetime.ParseUnit(values[0].Text()), getLocation(ctx, t)
		if !values[2].IsNull() {
			zone, err := datetime.LoadZone(values[2].Text(), ctx.Location)
			if err != nil {
				return types.Null, err
			}
			location = zone.GetWholeLocation()
			if isLegacy {
				location = zone.GetLocation(values[1].Int(), false)
			}
		}
		if unit == datetime.UnitNone || unit > datetime.UnitMillennium && unit < datetime.UnitTimeZone {
			return types.Null, sqlerror.Newf(pgerrcode.InvalidParameterValue, "unit %q not recognized for type %s", values[0].Text(), t)
		}
		result, err := datetime.Truncate(values[1].Int(), unit, location)
		if errors.Is(err, datetime.ErrUnit) {
			return types.Null, newUnitError(values[0].Text(), t)
		}
		return types.NewInt(result), err
	}
}

// findBinStart implements date_bin(stride, timestamp, origin).
func findBinStart(_ *Context, values arguments) (types.Datum, error) {
	interval, timestamp, origin := values[0].Interval(), values[1].Int(), values[2].Int()
	if !datetime.IsFinite(timestamp) {
		return values[1], nil
	}
	if interval.Months != 0 && interval.IsFinite() {
		return types.Null, sqlerror.New(pgerrcode.FeatureNotSupported, "timestamps cannot be binned into intervals containing months or years")
	}
	dayLength, isDayLengthExact := multiplyIntegers(int64(interval.Days), datetime.Day)
	stride, isStrideExact := addIntegers(dayLength, interval.Microseconds)
	distance, isDistanceExact := subtractIntegers(timestamp, origin)
	if !isDayLengthExact || !isStrideExact || !isDistanceExact || stride <= 0 || !datetime.IsFinite(origin) {
		return types.Null, sqlerror.New(pgerrcode.DatetimeFieldOverflow, "date_bin needs a positive stride and an origin within range")
	}
	excess := distance % stride
	if excess < 0 {
		excess += stride
	}
	return types.NewIntResult(datetime.AddInterval(timestamp, datetime.Interval{Microseconds: -excess}, nil))
}

func newZoneConversion(source, target types.Type) evaluator {
	return func(ctx *Context, values arguments) (types.Datum, error) {
		if !datetime.IsFinite(values[1].Int()) {
			return values[1], nil
		}
		zone, err := datetime.LoadZone(values[0].Text(), ctx.Location)
		if err != nil {
			return types.Null, err
		}
		location := zone.GetLocation(values[1].Int(), source == types.Timestamp)
		return types.NewIntResult(datetime.CheckTimestamp(types.ConvertDateTime(values[1].Int(), source.Kind, target.Kind, location)))
	}
}

func newAge(t types.Type) evaluator {
	return func(ctx *Context, values arguments) (types.Datum, error) {
		later, earlier := values[0].Int(), values[1].Int()
		if values[1].IsNull() {
			today := types.ConvertDateTime(ctx.TransactionTime, types.KindTimestampTZ, types.KindDate, ctx.Location)
			later, earlier = types.ConvertDateTime(today, types.KindDate, t.Kind, ctx.Location), later
		}
		return types.NewIntervalResult(datetime.GetAge(later, earlier, getLocation(ctx, t)))
	}
}

func convertFromEpoch(_ *Context, values arguments) (types.Datum, error) {
	seconds := values[0].Float()
	microseconds := math.RoundToEven((seconds + float64(datetime.UnixEpoch/datetime.Second)) * float64(datetime.Second))
	switch {
	case math.IsInf(seconds, 1):
		return types.NewInt(datetime.TimestampInfinity), nil
	case math.IsInf(seconds, -1):
		return types.NewInt(datetime.TimestampNegativeInfinity), nil
	case math.Abs(microseconds) < math.MaxInt64:
		return types.NewIntResult(datetime.CheckTimestamp(int64(microseconds)))
	}
	return types.Null, datetime.ErrTimestampRange
}

func makeDate(_ *Context, values arguments) (types.Datum, error) {
	year, month, day := int(values[0].Int()), int(values[1].Int()), int(values[2].Int())
	// A negative year is BC, and there is no year zero.
	astronomicalYear := year
	if year < 0 {
		astronomicalYear++
	}
	if year == 0 || !datetime.IsValidDay(astronomicalYear, month, day) {
		return types.Null, sqlerror.Newf(pgerrcode.DatetimeFieldOverflow, "date field value out of range: %d-%02d-%02d", year, month, day)
	}
	return types.NewIntResult(datetime.CheckDate(datetime.MakeDate(astronomicalYear, month, day)))
}

func makeTimestamp(ctx *Context, values []types.Datum) (types.Datum, error) {
	date, err := makeDate(ctx, arguments(values))
	if err != nil {
		return types.Null, err
	}
	clock, err := makeTime(ctx, arguments(values[3:]))
	if err != nil {
		return types.Null, err
	}
	return types.NewIntResult(datetime.CheckTimestamp(datetime.ConvertToTimestamp(date.Int()) + clock.Int()))
}

// makeInterval takes years, months, weeks, days, hours, minutes and seconds. Missing ones are zero.
func makeInterval(_ *Context, values []types.Datum) (types.Datum, error) {
	var fields [7]types.Datum
	copy(fields[:], values)
	return types.NewIntervalResult(datetime.MakeInterval(
		fields[0].Int()*12+fields[1].Int(), fields[2].Int()*7+fields[3].Int(), fields[4].Int()*60+fields[5].Int(), fields[6].Float()))
}
