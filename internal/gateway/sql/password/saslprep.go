package password

import (
	"strings"
	"unicode/utf8"

	"github.com/xdg-go/stringprep"
	"golang.org/x/text/unicode/norm"
)

// mongolianTodoSoftHyphen is in table B.1 of RFC 3454, but not in stringprep.TableB1.
const mongolianTodoSoftHyphen = '\u1806'

// preparePassword applies SASLprep as libpq does. Unlike RFC 4013, that maps a zero-width space to a space, looks for
// prohibited characters before it normalizes, and uses a refused password as it is.
func preparePassword(plaintext string) string {
	mapped := strings.Map(func(character rune) rune {
		if stringprep.TableC1_2.Contains(character) {
			return ' '
		} else if _, isRemoved := stringprep.TableB1.Map(character); isRemoved || character == mongolianTodoSoftHyphen {
			return -1
		}
		return character
	}, plaintext)
	checks := stringprep.Profile{Prohibits: stringprep.SASLprep.Prohibits, CheckBiDi: true}
	if _, err := checks.Prepare(mapped); err != nil || mapped == "" || !utf8.ValidString(plaintext) {
		return plaintext
	}
	return norm.NFKC.String(mapped)
}
