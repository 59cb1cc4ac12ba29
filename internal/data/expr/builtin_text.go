package expr

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

func countCharacters(text string) int64 { return int64(utf8.RuneCountInString(text)) }

// getTextOrSpace returns an optional argument whose default is one space.
func getTextOrSpace(value types.Datum) string {
	if value.IsNull() {
		return " "
	}
	return value.Text()
}

func (r registry) addTextFunctions() {
	text, integer := types.Text, types.Int4
	addTransform := func(names string, compute func(values arguments) string, parameters ...types.Type) {
		r.add(names, text, func(_ *Context, values arguments) (types.Datum, error) { return types.NewText(compute(values)), nil }, parameters...)
	}
	addMeasure := func(names string, compute func(values arguments) int64, parameters ...types.Type) {
		r.add(names, integer, func(_ *Context, values arguments) (types.Datum, error) { return types.NewInt(compute(values)), nil }, parameters...)
	}
	addMeasure("length char_length character_length", func(values arguments) int64 { return countCharacters(values[0].Text()) }, text)
	addMeasure("octet_length", countBytes, text)
	addMeasure("octet_length", countBytes, types.Bpchar)
	addMeasure("length octet_length", countBytes, types.Bytea)
	addMeasure("position strpos", findSubstring, text, text)
	addMeasure("ascii", func(values arguments) int64 {
		character, size := utf8.DecodeRuneInString(values[0].Text())
		return int64(character) * int64(min(size, 1))
	}, text)

	addTransform("lower", func(values arguments) string { return strings.Map(convertToLower, values[0].Text()) }, text)
	addTransform("upper", func(values arguments) string { return strings.Map(convertToUpper, values[0].Text()) }, text)
	addTransform("initcap", func(values arguments) string {
		return capitalizeWords(values[0].Text(), convertToUpper, convertToLower, isAlphanumeric)
	}, text)
	for name, convert := range map[string]func(string) string{"lower": strings.ToLower, "upper": strings.ToUpper, "initcap": capitalizeLegacyWords} {
		r.addLegacyVariant(name, func(_ *Context, values arguments) (types.Datum, error) {
			return types.NewText(convert(values[0].Text())), nil
		})
	}
	addTransform("reverse", func(values arguments) string {
		var reversed strings.Builder
		reversed.Grow(len(values[0].Text()))
		for remaining := values[0].Text(); remaining != ""; {
			character, size := utf8.DecodeLastRuneInString(remaining)
			reversed.WriteRune(character)
			remaining = remaining[:len(remaining)-size]
		}
		return reversed.String()
	}, text)
	addTransform("left", func(values arguments) string { return values[0].Text()[:findSplit(values[0].Text(), values[1].Int())] }, text, integer)
	addTransform("right", func(values arguments) string {
		if values[1].Int() == 0 {
			return ""
		}
		return values[0].Text()[findSplit(values[0].Text(), -values[1].Int()):]
	}, text, integer)
	for name, trim := range map[string]trimmer{
		"btrim": {strings.Trim, strings.TrimFunc}, "ltrim": {strings.TrimLeft, strings.TrimLeftFunc}, "rtrim": {strings.TrimRight, strings.TrimRightFunc},
	} {
		compute := func(values arguments) string { return trim.apply(values[0].Text(), getTextOrSpace(values[1])) }
		addTransform(name, compute, text)
		addTransform(name, compute, text, text)
	}
	for _, name := range []string{"lpad", "rpad"} {
		r.add(name, text, newPadding(name == "lpad"), text, integer)
		r.add(name, text, newPadding(name == "lpad"), text, integer, text)
	}
	r.add("substr substring", text, newSubstring(types.GetCharacterOffset), text, integer)
	r.add("substr substring", text, newSubstring(types.GetCharacterOffset), text, integer, integer)
	// The forms with a regular expression take precedence for quoted literals, as in PostgreSQL.
	r.add("substring", text, nil, text, text)
	r.add("substring", text, nil, text, text, text)
	r.add("||", text, concatenate, text, text)
	r.add("replace", text, replaceSubstrings, text, text, text)
	r.add("repeat", text, repeatText, text, integer)
	r.add("split_part", text, getPart, text, text, integer)
	r.add("string_to_array", text.Array(), nil, text, text, text)
	r.addFunction("string_to_array", function{result: text.Array(), evaluate: splitToArray, parameters: []types.Type{text, text}, acceptsNull: true})
	r.add("chr", text, encodeCodePoint, integer)
	r.add("like_escape", text, convertLikeEscape, text, text)
	r.add("starts_with", types.Bool, func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewBool(strings.HasPrefix(values[0].Text(), values[1].Text())), nil
	}, text, text)
}

// trimmer has the two forms of one trimming function of package strings.
type trimmer struct {
	trimCutset func(text, cutset string) string
	trimFunc   func(text string, isTrimmed func(rune) bool) string
}

// apply takes linear time. trimCutset alone searches a cutset that is not ASCII once for each character.
func (t trimmer) apply(text, cutset string) string {
	const maxSearchedBytes = 256
	if len(cutset) <= maxSearchedBytes {
		return t.trimCutset(text, cutset)
	}
	members := map[rune]bool{}
	for _, character := range cutset {
		members[character] = true
	}
	return t.trimFunc(text, func(character rune) bool { return members[character] })
}

func countBytes(values arguments) int64 { return int64(len(values[0].Bytes())) }

func findSubstring(values arguments) int64 {
	before, _, isFound := strings.Cut(values[0].Text(), values[1].Text())
	if !isFound {
		return 0
	}
	return countCharacters(before) + 1
}

func capitalizeWords(text string, toUpper, toLower func(rune) rune, isWordCharacter func(rune) bool) string {
	isInWord := false
	return strings.Map(func(character rune) rune {
		convert := toUpper
		if isInWord {
			convert = toLower
		}
		isInWord = isWordCharacter(character)
		return convert(character)
	}, text)
}

func capitalizeLegacyWords(text string) string {
	return capitalizeWords(text, unicode.ToUpper, unicode.ToLower, func(character rune) bool {
		return unicode.IsLetter(character) || character >= '0' && character <= '9'
	})
}

// findSplit returns the byte offset after count characters, or before the last -count characters.
func findSplit(text string, count int64) int {
	if count < 0 {
		count += countCharacters(text)
	}
	return types.GetCharacterOffset(text, max(count, 0))
}

func newSubstring(getOffset func(text string, count int64) int) evaluator {
	return func(_ *Context, values arguments) (types.Datum, error) {
		text, skippedCount := values[0].Text(), values[1].Int()-1
		if length := values[2]; !length.IsNull() {
			if length.Int() < 0 {
				return types.Null, sqlerror.New(pgerrcode.SubstringError, "negative substring length not allowed")
			}
			text = text[:getOffset(text, max(skippedCount+length.Int(), 0))]
		}
		return types.NewText(text[getOffset(text, max(skippedCount, 0)):]), nil
	}
}

func newPadding(isLeft bool) evaluator {
	return func(ctx *Context, values arguments) (types.Datum, error) {
		text, length, fill := values[0].Text(), max(values[1].Int(), 0), getTextOrSpace(values[2])
		missingCount := length - countCharacters(text)
		if missingCount <= 0 || fill == "" {
			return types.NewText(text[:types.GetCharacterOffset(text, length)]), nil
		}
		repeatCount := missingCount/countCharacters(fill) + 1
		if err := ctx.reserveValue(int64(len(text)) + repeatCount*int64(len(fill))); err != nil {
			return types.Null, err
		}
		padding := strings.Repeat(fill, int(repeatCount))
		padding = padding[:types.GetCharacterOffset(padding, missingCount)]
		if isLeft {
			return types.NewText(padding + text), nil
		}
		return types.NewText(text + padding), nil
	}
}

func concatenate(ctx *Context, values arguments) (types.Datum, error) {
	result := values[0].Text() + values[1].Text()
	return types.NewText(result), ctx.reserveValue(int64(len(result)))
}

func replaceSubstrings(ctx *Context, values arguments) (types.Datum, error) {
	text, target, replacement := values[0].Text(), values[1].Text(), values[2].Text()
	if target == "" {
		return values[0], nil
	}
	if err := ctx.reserveValue(int64(len(text) + strings.Count(text, target)*(len(replacement)-len(target)))); err != nil {
		return types.Null, err
	}
	return types.NewText(strings.ReplaceAll(text, target, replacement)), nil
}

func repeatText(ctx *Context, values arguments) (types.Datum, error) {
	count := max(values[1].Int(), 0)
	if err := ctx.reserveValue(count * countBytes(values)); err != nil {
		return types.Null, err
	}
	return types.NewText(strings.Repeat(values[0].Text(), int(count))), nil
}

// splitText splits values[0] at values[1]. Empty text has no parts, an empty separator never matches,
// and a NULL separator splits into characters.
func splitText(ctx *Context, values arguments) ([]string, error) {
	const bytesPerPart = 20
	text, separator := values[0].Text(), values[1].Text()
	switch {
	case text == "":
		return nil, nil
	case separator == "" && !values[1].IsNull():
		return []string{text}, nil
	}
	if err := ctx.Reserve(2*len(text) + bytesPerPart*strings.Count(text, separator)); err != nil {
		return nil, err
	}
	return strings.Split(text, separator), nil
}

func getPart(ctx *Context, values arguments) (types.Datum, error) {
	parts, err := splitText(ctx, values)
	if err != nil {
		return types.Null, err
	}
	position := int(values[2].Int())
	if position == 0 {
		return types.Null, sqlerror.New(pgerrcode.InvalidParameterValue, "field position must not be zero")
	}
	if position < 0 {
		position += len(parts) + 1
	}
	if position < 1 || position > len(parts) {
		return types.NewText(""), nil
	}
	return types.NewText(parts[position-1]), nil
}

func splitToArray(ctx *Context, values arguments) (types.Datum, error) {
	if values[0].IsNull() {
		return types.Null, nil
	}
	var packed []byte
	parts, err := splitText(ctx, values)
	for _, part := range parts {
		packed = types.NewText(part).AppendPacked(packed)
	}
	return types.NewBytes(packed), err
}

func encodeCodePoint(_ *Context, values arguments) (types.Datum, error) {
	character := rune(values[0].Int())
	if character < 0 {
		return types.Null, sqlerror.New(pgerrcode.InvalidParameterValue, "character number must be positive")
	}
	if character == 0 || !utf8.ValidRune(character) {
		return types.Null, sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "requested character not valid for encoding: %d", character)
	}
	return types.NewText(string(character)), nil
}

func (r registry) addByteaFunctions() {
	bytea, text := types.Bytea, types.Text
	substring := newSubstring(func(data string, count int64) int { return min(int(count), len(data)) })
	r.add("substr substring", bytea, substring, bytea, types.Int4)
	r.add("substr substring", bytea, substring, bytea, types.Int4, types.Int4)
	r.add("||", bytea, concatenate, bytea, bytea)
	r.add("encode", text, encodeBytes, bytea, text)
	r.add("decode", bytea, decodeBytes, text, text)
	for _, t := range []types.Type{text, bytea} {
		r.add("md5", text, func(_ *Context, values arguments) (types.Datum, error) {
			digest := md5.Sum(values[0].Bytes())
			return types.NewText(hex.EncodeToString(digest[:])), nil
		}, t)
	}
	r.add("sha256", bytea, func(_ *Context, values arguments) (types.Datum, error) {
		digest := sha256.Sum256(values[0].Bytes())
		return types.NewBytes(digest[:]), nil
	}, bytea)
}

func newEncodingError(name string) error {
	if strings.EqualFold(name, "escape") {
		return sqlerror.NewUnsupported(`encoding "escape"`)
	}
	return sqlerror.Newf(pgerrcode.InvalidParameterValue, "unrecognized encoding: %q", name)
}

func encodeBytes(ctx *Context, values arguments) (types.Datum, error) {
	var result []byte
	switch strings.ToLower(values[1].Text()) {
	case "hex":
		result = hex.AppendEncode(nil, values[0].Bytes())
	case "base64":
		// PostgreSQL ends each full line of 76 characters with a newline.
		const bytesPerLine = 57
		for line := range slices.Chunk(values[0].Bytes(), bytesPerLine) {
			result = base64.StdEncoding.AppendEncode(result, line)
			if len(line) == bytesPerLine {
				result = append(result, '\n')
			}
		}
	default:
		return types.Null, newEncodingError(values[1].Text())
	}
	return types.NewBytes(result), ctx.reserveValue(int64(len(result)))
}

func decodeBytes(_ *Context, values arguments) (types.Datum, error) {
	switch strings.ToLower(values[1].Text()) {
	case "hex":
		return types.DecodeHex(values[0].Bytes())
	case "base64":
		var encoded strings.Builder
		for field := range strings.FieldsSeq(values[0].Text()) {
			encoded.WriteString(field)
		}
		result, err := base64.StdEncoding.DecodeString(encoded.String())
		if err != nil {
			return types.Null, sqlerror.New(pgerrcode.InvalidParameterValue, err.Error())
		}
		return types.NewBytes(result), nil
	}
	return types.Null, newEncodingError(values[1].Text())
}
