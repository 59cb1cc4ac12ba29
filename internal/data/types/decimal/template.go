package decimal

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// templatePattern matches the supported templates of to_char: fill mode, a prefix, the digits before
// and after the decimal point, and a suffix.
var templatePattern = regexp.MustCompile(`^(?i)(FM)?([$€£¥ ]*)([90][90,G]{0,199})(?:[.D]([90]{1,200}))?([%$€£¥ ]*)$`)

// FormatTemplate returns n as to_char prints it.
func (n Number) FormatTemplate(template string) (string, error) {
	parts := templatePattern.FindStringSubmatch(template)
	if parts == nil || !n.IsFinite() {
		return "", sqlerror.NewUnsupported("to_char of NaN, of infinity, or with a number template other than FM, 9, 0, separators and a currency sign,")
	}
	isFillMode, wholePattern, fractionPattern := parts[1] != "", parts[3], parts[4]
	rounded, err := n.Round(len(fractionPattern), HalfAwayFromZero)
	if err != nil {
		return "", err
	}
	whole, fraction, _ := strings.Cut(rounded.Abs().String(), ".")
	if digitCount := countDigitPositions(wholePattern); len(whole) > digitCount {
		whole, fraction = strings.Repeat("#", digitCount), strings.Repeat("#", len(fractionPattern))
	}
	if isFillMode {
		fraction = fraction[:max(len(strings.TrimRight(fraction, "0")), strings.LastIndexByte(fractionPattern, '0')+1)]
	}
	if whole == "0" && fraction != "" {
		whole = ""
	}
	text := groupDigits(whole, wholePattern)
	if rounded.Sign() < 0 {
		text = "-" + text
	}
	if !isFillMode {
		text = fmt.Sprintf("%*s", len(wholePattern)+1, text)
	}
	if fractionPattern != "" {
		text += "." + fraction
	}
	return parts[2] + text + parts[5], nil
}

func countDigitPositions(pattern string) int {
	return strings.Count(pattern, "9") + strings.Count(pattern, "0")
}

// groupDigits adds the leading zeros and the separators of pattern, which has a position for each of digits.
func groupDigits(digits, pattern string) string {
	firstZero := strings.IndexByte(pattern+"0", '0')
	var text []byte
	for index := len(pattern) - 1; digits != "" || index >= firstZero; index-- {
		switch {
		case pattern[index] != '9' && pattern[index] != '0':
			text = append(text, ',')
		case digits == "":
			text = append(text, '0')
		default:
			text = append(text, digits[len(digits)-1])
			digits = digits[:len(digits)-1]
		}
	}
	slices.Reverse(text)
	return string(text)
}
