package types

import (
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
)

// LoadTimeZone returns the zone for a value of the TimeZone setting. Its String method gives the
// value to report to the client.
func LoadTimeZone(name string) (*time.Location, error) { return datetime.LoadSettingZone(name) }

// Interval returns the value of an interval.
func (d Datum) Interval() datetime.Interval { return datetime.DecodeInterval(d.Bytes()) }

// NewIntervalResult wraps the result of an interval operation.
func NewIntervalResult(value datetime.Interval, err error) (Datum, error) {
	return NewBytes(value.AppendBinary(make([]byte, 0, datetime.IntervalLength))), err
}

// NewIntResult wraps the result of an integer, date or timestamp operation.
func NewIntResult(value int64, err error) (Datum, error) { return NewInt(value), err }

// ConvertDateTime converts between date, timestamp and timestamptz without a range check. A date
// that is too late for a timestamp still compares correctly with every valid timestamp.
func ConvertDateTime(value int64, from, to Kind, location *time.Location) int64 {
	switch from {
	case to:
		return value
	case KindDate:
		value = datetime.ConvertToTimestamp(value)
	case KindTimestampTZ:
		value = datetime.ConvertToLocal(value, location)
	}
	switch to {
	case KindDate:
		return datetime.ConvertToDate(value)
	case KindTimestampTZ:
		return datetime.ConvertToUTC(value, location)
	default:
		return value
	}
}

func (t Type) roundTimestamp(value Datum) (Datum, error) {
	return NewIntResult(datetime.CheckTimestamp(datetime.RoundTimestamp(value.Int(), min(int(t.Modifier()), maxSecondsPrecision))))
}

// explainParseError adds the type and the input to an error of the datetime parsers.
func explainParseError(err error, t Type, data []byte) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, datetime.ErrSyntax):
		return newInputError(pgerrcode.InvalidDatetimeFormat, "invalid input syntax for type "+t.String()+": %s", data)
	case errors.Is(err, datetime.ErrAmbiguous):
		return sqlerror.Newf(pgerrcode.InvalidDatetimeFormat, "date %s is ambiguous", QuoteInput(data)).
			WithHint("Write dates as YYYY-MM-DD, or add the option DATE_ORDER 'mdy' or DATE_ORDER 'dmy'.")
	case errors.Is(err, datetime.ErrFieldRange) && t == Interval:
		return newInputError(pgerrcode.IntervalFieldOverflow, "interval field value out of range: %s", data)
	case errors.Is(err, datetime.ErrOffsetRange):
		return newInputError(pgerrcode.InvalidTimeZoneDisplacementValue, err.Error()+": %s", data)
	case errors.Is(err, datetime.ErrFieldRange), errors.Is(err, datetime.ErrDateRange), errors.Is(err, datetime.ErrTimestampRange):
		return newInputError(pgerrcode.DatetimeFieldOverflow, err.Error()+": %s", data)
	}
	return err
}

func appendDateText(buffer []byte, value Datum, _ *Environment) []byte {
	return datetime.AppendDate(buffer, value.Int())
}

func parseDateText(data []byte, environment *Environment) (Datum, error) {
	date, err := datetime.ParseDate(viewString(data), environment.DateOrder, environment.TransactionTime, environment.Location)
	return NewInt(date), explainParseError(err, Date, data)
}

func parseDateBinary(data []byte, environment *Environment) (Datum, error) {
	value, err := parseInt4Binary(data, environment)
	if err != nil || !datetime.IsFiniteDate(value.Int()) {
		return value, err
	}
	return NewIntResult(datetime.CheckDate(value.Int()))
}

func appendTimestampText(buffer []byte, value Datum, _ *Environment) []byte {
	return datetime.AppendTimestamp(buffer, value.Int(), false, nil)
}

func appendTimestampTZText(buffer []byte, value Datum, environment *Environment) []byte {
	return datetime.AppendTimestamp(buffer, value.Int(), true, environment.Location)
}

func newTimestampTextInput(t Type) InputFunc {
	return func(data []byte, environment *Environment) (Datum, error) {
		timestamp, err := datetime.ParseTimestamp(viewString(data), environment.DateOrder, t == TimestampTZ, environment.TransactionTime, environment.Location)
		return NewInt(timestamp), explainParseError(err, t, data)
	}
}

func parseTimestampBinary(data []byte, environment *Environment) (Datum, error) {
	value, err := parseInt8Binary(data, environment)
	if err != nil {
		return Null, err
	}
	return NewIntResult(datetime.CheckTimestamp(value.Int()))
}

func appendTimeText(buffer []byte, value Datum, _ *Environment) []byte {
	return datetime.AppendTime(buffer, value.Int())
}

func parseTimeText(data []byte, environment *Environment) (Datum, error) {
	clock, err := datetime.ParseTime(viewString(data), environment.DateOrder, environment.TransactionTime, environment.Location)
	return NewInt(clock), explainParseError(err, Time, data)
}

func parseTimeBinary(data []byte, environment *Environment) (Datum, error) {
	value, err := parseInt8Binary(data, environment)
	if err == nil && (value.Int() < 0 || value.Int() > datetime.Day) {
		return Null, sqlerror.New(pgerrcode.DatetimeFieldOverflow, "time out of range")
	}
	return value, err
}

func appendIntervalText(buffer []byte, value Datum, environment *Environment) []byte {
	if environment != nil && environment.HasISOIntervals {
		return value.Interval().AppendISO8601(buffer)
	}
	return value.Interval().AppendText(buffer)
}

// newIntervalTextInput returns a parser that gives defaultUnit to a number without a unit.
func newIntervalTextInput(defaultUnit datetime.Unit) InputFunc {
	return func(data []byte, _ *Environment) (Datum, error) {
		value, err := datetime.ParseInterval(viewString(data), defaultUnit)
		return NewIntervalResult(value, explainParseError(err, Interval, data))
	}
}

// The modifier of a type such as "interval day" has a field mask above its 16 bits of precision.
const intervalFullPrecision = 0xffff

var intervalFields = map[int32]string{1 << 1: "month", 1 << 2: "year", 1 << 3: "day", 1 << 10: "hour", 1 << 11: "minute", 1 << 12: "second"}

func (t Type) getIntervalField() string { return intervalFields[t.Modifier()>>16] }
