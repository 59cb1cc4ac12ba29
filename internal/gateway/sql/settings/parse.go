package settings

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

func acceptText(_ *Values, value string) (string, error) { return value, nil }

// acceptOnly returns the apply function of a setting whose other PostgreSQL values are not implemented.
func acceptOnly(choices ...string) func(*Values, string) (string, error) {
	return func(_ *Values, value string) (string, error) {
		value = strings.ToLower(value)
		if !slices.Contains(choices, value) {
			return "", sqlerror.NewUnsupported("a value other than " + strings.Join(choices, ", "))
		}
		return value, nil
	}
}

func applyReplicationRole(target *Values, value string) (string, error) {
	value = strings.ToLower(value)
	if !slices.Contains([]string{"origin", catalog.ReplicaValue, "local"}, value) {
		return "", sqlerror.Newf(pgerrcode.InvalidParameterValue, "expected origin, replica or local")
	}
	target.IsReplica = value == catalog.ReplicaValue
	return value, nil
}

func formatBoolean(value bool) string {
	if value {
		return "on"
	}
	return "off"
}

func applyBoolean(_ *Values, value string) (string, error) {
	flag, err := types.ParseText(types.Bool, value, &types.Environment{})
	return formatBoolean(flag.Bool()), err
}

// applyClientEncoding accepts SQL_ASCII, which means no conversion, since psql chooses it in the C locale.
func applyClientEncoding(_ *Values, value string) (string, error) {
	switch strings.NewReplacer("-", "", "_", "", "'", "").Replace(strings.ToUpper(value)) {
	case "UTF8", "UNICODE":
		return "UTF8", nil
	case "SQLASCII":
		return "SQL_ASCII", nil
	}
	return "", sqlerror.NewUnsupported("an encoding other than UTF8")
}

func applyDateStyle(target *Values, value string) (string, error) {
	for word := range strings.SplitSeq(value, ",") {
		if _, err := acceptOnly("iso", "mdy")(target, strings.TrimSpace(word)); err != nil {
			return "", err
		}
	}
	return "ISO, MDY", nil
}

func applyIntervalStyle(target *Values, value string) (string, error) {
	style, err := acceptOnly("postgres", "iso_8601")(target, value)
	target.hasISOIntervals = style == "iso_8601"
	return style, err
}

func applySearchPath(target *Values, value string) (string, error) {
	value = strings.Clone(value)
	schemas, err := catalog.SplitIdentifiers(value, ',')
	target.SearchPath = catalog.SearchPathSetting{Text: value, Schemas: schemas}
	return value, err
}

// unit is a suffix of a quantity. A list of units starts with the largest.
type unit struct {
	name   string
	factor int
}

// The unit with the empty name applies to a number without a suffix.
var (
	countUnits       = []unit{{"", 1}}
	memoryUnits      = []unit{{"TB", 1 << 40}, {"GB", 1 << 30}, {"MB", 1 << 20}, {"kB", 1 << 10}, {"B", 1}, {"", 1}}
	kilobyteUnits    = []unit{{"TB", 1 << 30}, {"GB", 1 << 20}, {"MB", 1 << 10}, {"kB", 1}, {"", 1}}
	millisecondUnits = []unit{{"d", 86_400_000}, {"h", 3_600_000}, {"min", 60_000}, {"s", 1000}, {"ms", 1}, {"", 1}}
)

// parseQuantity returns a number with a unit, and its text in the largest unit that divides it.
func parseQuantity(text string, units []unit, minimum int) (quantity int, canonical string, err error) {
	const maximum = 1 << 40
	text = strings.TrimSpace(text)
	digits := strings.TrimRightFunc(text, func(r rune) bool { return (r < '0' || r > '9') && r != '.' })
	number, err := strconv.ParseFloat(digits, 64)
	index := slices.IndexFunc(units, func(u unit) bool { return strings.EqualFold(u.name, strings.TrimSpace(text[len(digits):])) })
	if err != nil || index < 0 {
		return 0, "", errors.New("the value is not a number with a valid unit")
	}
	number = math.Ceil(number * float64(units[index].factor))
	if number < float64(minimum) || number > maximum {
		return 0, "", fmt.Errorf("the value is outside the range from %d to %d", minimum, maximum)
	}
	quantity = int(number)
	if quantity == 0 {
		return 0, "0", nil
	}
	largest := units[slices.IndexFunc(units, func(u unit) bool { return quantity%u.factor == 0 })]
	return quantity, strconv.Itoa(quantity/largest.factor) + largest.name, nil
}

func applyTempFileLimit(target *Values, value string) (string, error) {
	kilobytes, text, err := parseQuantity(value, kilobyteUnits, -1)
	target.TempFileLimitBytes = int64(kilobytes) << 10
	if kilobytes < 0 {
		target.TempFileLimitBytes, text = -1, "-1"
	}
	return text, err
}

func parseDuration(text string) (duration time.Duration, canonical string, err error) {
	milliseconds, canonical, err := parseQuantity(text, millisecondUnits, 0)
	return time.Duration(milliseconds) * time.Millisecond, canonical, err
}
