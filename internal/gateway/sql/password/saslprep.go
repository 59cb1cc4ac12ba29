package password

import (
	"slices"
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
	return compose(decompose(mapped))
}

// decompose and compose give the form NFKC. Package norm would insert U+034F after each 30 combining marks.
func decompose(text string) (characters []rune) {
	for _, character := range text {
		characters = append(characters, []rune(norm.NFKD.String(string(character)))...)
	}
	for start := 0; start < len(characters); start++ {
		end := start
		for end < len(characters) && getCombiningClass(characters[end]) != 0 {
			end++
		}
		slices.SortStableFunc(characters[start:end], func(a, b rune) int { return getCombiningClass(a) - getCombiningClass(b) })
		start = end
	}
	return characters
}

func compose(characters []rune) string {
	var result []rune
	starterIndex := -1
	for _, character := range characters {
		class, lastIndex := getCombiningClass(character), len(result)-1
		if starterIndex >= 0 && (starterIndex == lastIndex || getCombiningClass(result[lastIndex]) < class) {
			if composite := []rune(norm.NFC.String(string([]rune{result[starterIndex], character}))); len(composite) == 1 {
				result[starterIndex] = composite[0]
				continue
			}
		}
		if class == 0 {
			starterIndex = len(result)
		}
		result = append(result, character)
	}
	return string(result)
}

func getCombiningClass(character rune) int {
	return int(norm.NFD.PropertiesString(string(character)).CCC())
}
