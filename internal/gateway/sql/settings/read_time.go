package settings

import (
	"errors"
	"math"
	"time"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
)

const readTimeSetting = "ordex.read_time"

// applyReadTime accepts a timestamptz, or the empty string for the present.
func applyReadTime(target *Values, value string) (string, error) {
	if value == "" {
		target.ReadTime = nil
		return "", nil
	}
	parsed, err := types.ParseText(types.TimestampTZ, value, new(target.NewEnvironment(datetime.ConvertFromTime(time.Now()))))
	if err != nil {
		return "", err
	}
	if parsed.Int() == math.MinInt64 || parsed.Int() > math.MaxInt64+datetime.UnixEpoch {
		return "", errors.New("the time is out of range")
	}
	target.ReadTime = new(time.UnixMicro(parsed.Int() - datetime.UnixEpoch).UTC())
	return target.ReadTime.Format("2006-01-02 15:04:05.999999-07"), nil
}

// HasSameReadTime reports whether s and other read the same state.
func (s *Values) HasSameReadTime(other *Values) bool {
	return s.values[readTimeSetting] == other.values[readTimeSetting]
}
