package expr

import (
	"fmt"
	regexpsyntax "regexp/syntax"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/rangetable"
)

// Text functions follow Unicode 16, as PostgreSQL 18 does. Go's tables have Unicode 15, so these are the additions.
// Indexes store results of these functions, so a change of the version needs a new Variant.
const (
	addedAlphabetic = `\x{363}-\x{36f}\x{897}\x{1c89}-\x{1c8a}\x{1dd3}-\x{1de6}\x{a7cb}-\x{a7cd}\x{a7da}-\x{a7dc}` +
		`\x{105c0}-\x{105f3}\x{10d4a}-\x{10d65}\x{10d69}\x{10d6f}-\x{10d85}\x{10ec2}-\x{10ec4}\x{10efc}` +
		`\x{11380}-\x{11389}\x{1138b}\x{1138e}\x{11390}-\x{113b5}\x{113b7}-\x{113c0}\x{113c2}` +
		`\x{113c5}\x{113c7}-\x{113ca}\x{113cc}-\x{113cd}\x{113d1}\x{113d3}\x{11bc0}-\x{11be0}` +
		`\x{13460}-\x{143fa}\x{16100}-\x{1612e}\x{16d40}-\x{16d6c}\x{18cff}\x{1e5d0}-\x{1e5ed}\x{1e5f0}` +
		`\x{2ebf0}-\x{2ee5d}`
	addedPunctuation = `\x{1b4e}-\x{1b4f}\x{1b7f}\x{2427}-\x{2429}\x{2ffc}-\x{2fff}\x{31e4}-\x{31e5}\x{31ef}` +
		`\x{10d6e}\x{10d8e}-\x{10d8f}\x{113d4}-\x{113d5}\x{113d7}-\x{113d8}\x{11be1}\x{16d6d}-\x{16d6f}` +
		`\x{1cc00}-\x{1ccef}\x{1cd00}-\x{1ceb3}\x{1e5ff}\x{1f8b2}-\x{1f8bb}\x{1f8c0}-\x{1f8c1}\x{1fa89}` +
		`\x{1fa8f}\x{1fabe}\x{1fac6}\x{1fadc}\x{1fadf}\x{1fae9}` +
		`\x{1fbcb}-\x{1fbef}`
	addedDigitsAndMarks = `\x{10d40}-\x{10d49}\x{10d6a}-\x{10d6d}\x{113ce}-\x{113d0}\x{113d2}\x{113e1}-\x{113e2}\x{116d0}-\x{116e3}` +
		`\x{11bf0}-\x{11bf9}\x{11f5a}\x{1612f}-\x{16139}\x{16d70}-\x{16d79}\x{1ccf0}-\x{1ccf9}\x{1e5ee}-\x{1e5ef}` +
		`\x{1e5f1}-\x{1e5fa}`
	addedUppercase = `\x{1c89}\x{a7cb}-\x{a7cc}\x{a7da}\x{a7dc}\x{10d50}-\x{10d65}`
	addedLowercase = `\x{1c8a}\x{a7cd}\x{a7db}\x{10d70}-\x{10d85}`
)

// addedCasePairs gives each range its distance to the upper, lower and title case.
var addedCasePairs = unicode.SpecialCase{
	{Lo: 0x19b, Hi: 0x19b, Delta: [...]rune{0xa7dc - 0x19b, 0, 0xa7dc - 0x19b}},
	{Lo: 0x264, Hi: 0x264, Delta: [...]rune{0xa7cb - 0x264, 0, 0xa7cb - 0x264}},
	{Lo: 0x1c89, Hi: 0x1c8a, Delta: alternatingCases},
	{Lo: 0xa7cb, Hi: 0xa7cb, Delta: [...]rune{0, 0x264 - 0xa7cb, 0}},
	{Lo: 0xa7cc, Hi: 0xa7cd, Delta: alternatingCases},
	{Lo: 0xa7da, Hi: 0xa7db, Delta: alternatingCases},
	{Lo: 0xa7dc, Hi: 0xa7dc, Delta: [...]rune{0, 0x19b - 0xa7dc, 0}},
	{Lo: 0x10d50, Hi: 0x10d65, Delta: [...]rune{0, 32, 0}},
	{Lo: 0x10d70, Hi: 0x10d85, Delta: [...]rune{-32, 0, -32}},
}

var alternatingCases = [...]rune{unicode.UpperLower, unicode.UpperLower, unicode.UpperLower}

func isInAddedCasePair(character rune) bool {
	return slices.ContainsFunc(addedCasePairs, func(pair unicode.CaseRange) bool { return rune(pair.Lo) <= character && character <= rune(pair.Hi) })
}

func convertToLower(character rune) rune {
	if character < utf8.RuneSelf {
		return unicode.ToLower(character)
	}
	return addedCasePairs.ToLower(character)
}

func convertToUpper(character rune) rune {
	if character < utf8.RuneSelf {
		return unicode.ToUpper(character)
	}
	return addedCasePairs.ToUpper(character)
}

// alphanumericBounds has the first and last character of each range of [[:alnum:]], in ascending order.
var alphanumericBounds = sync.OnceValue(func() []rune { return parseClass(unicodeClasses()["[:alnum:]"]) })

func isAlphanumeric(character rune) bool {
	index, isBound := slices.BinarySearch(alphanumericBounds(), character)
	return isBound || index%2 == 1
}

func parseClass(members string) (bounds []rune) {
	class, _ := regexpsyntax.Parse("["+members+"]", regexpsyntax.Perl) // The members are constants.
	return class.Rune
}

// unicodeClasses has the members, as in a bracket expression, of the classes that Go restricts to ASCII.
var unicodeClasses = sync.OnceValue(func() map[string]string {
	classes := listClasses(addedAlphabetic, addedPunctuation)
	for name, added := range map[string]string{
		"[:graph:]": addedDigitsAndMarks, "[:print:]": addedDigitsAndMarks, "[:upper:]": addedUppercase, "[:lower:]": addedLowercase, "[:cntrl:]": `\p{Cc}`,
	} {
		classes[name] += added
	}
	return classes
})

// legacyClasses is unicodeClasses of LegacyVariant.
var legacyClasses = sync.OnceValue(func() map[string]string { return listClasses("", "") })

func listClasses(moreAlphabetic, morePunctuation string) map[string]string {
	alphabetic := `\pL\p{Nl}` + formatRanges(unicode.Other_Alphabetic) + moreAlphabetic
	space, word := formatRanges(unicode.White_Space), alphabetic+`0-9_`
	graphic := `\pL\pM\pN\pP\pS\p{Cf}\p{Co}` + moreAlphabetic + morePunctuation
	return map[string]string{
		"[:alpha:]": alphabetic, "[:alnum:]": alphabetic + "0-9", "[:word:]": word, `\w`: word, `\W`: complementClass(word),
		"[:space:]": space, `\s`: space, `\S`: complementClass(space), "[:graph:]": graphic, "[:print:]": graphic + `\p{Zs}`,
		"[:upper:]": `\p{Lu}` + formatRanges(unicode.Other_Uppercase), "[:lower:]": `\p{Ll}` + formatRanges(unicode.Other_Lowercase),
		"[:punct:]": complementClass(complementClass(`\pP\pS`+morePunctuation) + alphabetic),
	}
}

func formatRanges(table *unicode.RangeTable) string {
	var members strings.Builder
	rangetable.Visit(table, func(character rune) { fmt.Fprintf(&members, `\x{%x}`, character) })
	return members.String()
}

func complementClass(members string) string { return formatBounds(parseClass("^" + members)) }

// formatBounds takes the first and last character of each range.
func formatBounds(ranges []rune) string {
	var result strings.Builder
	for bounds := range slices.Chunk(ranges, 2) {
		fmt.Fprintf(&result, `\x{%x}-\x{%x}`, bounds[0], bounds[1])
	}
	return result.String()
}
