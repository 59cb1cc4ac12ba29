package importer

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"ordex.invalid/ordex.git/internal/data/types"
)

var (
	numberPattern  = regexp.MustCompile(`[-+]?\d[\d.,]*`)
	addressPattern = regexp.MustCompile(`\S+@\S+`)
	yearPattern    = regexp.MustCompile(`^(19|20)\d\d$`)
	wordPattern    = regexp.MustCompile(`\p{Lu}?\p{Ll}+|\p{L}+`)
	// labelWords are common in the names of text columns, and rare in their values.
	labelWords = strings.Fields(`address category city code col column comment country description email field id key label name note number region state status text title type value`)
)

// unknownHeader is a first line that names no column, and so may be the first row of a file without a header.
type unknownHeader struct {
	fields []headerField
	// rowCount counts the inspected rows, and yearRowCount those with a year in each field where the line has one.
	rowCount, yearRowCount int
	// firstRow judges that row as a header, since this line may be a title.
	firstRow *unknownHeader
}

type headerField struct {
	text, shape string
	// isShapeRepeated is set if a row has a value of that shape in the same field.
	isShapeRepeated bool
}

// getShape returns the same for values that differ only in their numbers or email addresses.
func getShape(text string) string {
	return numberPattern.ReplaceAllString(addressPattern.ReplaceAllString(strings.TrimSpace(text), "@"), "0")
}

func newUnknownHeader(names []string) *unknownHeader {
	header := &unknownHeader{}
	for _, name := range names {
		header.fields = append(header.fields, headerField{text: strings.TrimSpace(name), shape: getShape(name)})
	}
	return header
}

func (h *unknownHeader) inspectRow(values []string) {
	if strings.TrimSpace(strings.Join(values, "")) == "" {
		return
	}
	if h.compareRow(values); h.firstRow == nil {
		h.firstRow = newUnknownHeader(values)
	} else {
		h.firstRow.compareRow(values)
	}
}

func (h *unknownHeader) compareRow(values []string) {
	hasSameYears := true
	for index := range min(len(values), len(h.fields)) {
		field := &h.fields[index]
		field.isShapeRepeated = field.isShapeRepeated || getShape(values[index]) == field.shape
		hasSameYears = hasSameYears && (!yearPattern.MatchString(field.text) || yearPattern.MatchString(strings.TrimSpace(values[index])))
	}
	if h.rowCount++; hasSameYears {
		h.yearRowCount++
	}
}

// addRows adds those of another file with the same first line.
func (h *unknownHeader) addRows(other *unknownHeader) {
	h.rowCount, h.yearRowCount = h.rowCount+other.rowCount, h.yearRowCount+other.yearRowCount
	for index, field := range other.fields {
		h.fields[index].isShapeRepeated = h.fields[index].isShapeRepeated || field.isShapeRepeated
	}
}

// check fails if the line may be a row. isCertain is set if it has a field that can only be a name, and none that seems a value.
// isRepeated says that several files start with it.
func (h *unknownHeader) check(options Options, nullText string, isRepeated bool) (isCertain bool, err error) {
	hasName := len(h.fields) != len(options.TargetTypes)
	var values []string
	for index, field := range h.fields[:min(len(h.fields), len(options.TargetTypes))] {
		switch columnType := options.TargetTypes[index]; {
		case field.text == "" || field.text == nullText:
		case yearPattern.MatchString(field.text) && strings.Contains(options.TargetColumns[index], field.text):
			hasName = true
		case field.isShapeRepeated || field.shape == getShape("1") || acceptsText(columnType, field.text) && !acceptsText(columnType, "x"):
			values = append(values, field.text)
		case !acceptsText(columnType, field.text):
			hasName = true
		}
	}
	// A field that its column refuses may also be a bad value, so it does not outweigh a number.
	hasNumber := slices.ContainsFunc(values, func(text string) bool { return numberPattern.MatchString(text) && !yearPattern.MatchString(text) })
	if len(values) > 0 && (!hasName || hasNumber) && !h.isReportHeader(values) {
		return false, fmt.Errorf("names none of the columns and has the value %.80q, so it may be a row: omit --header if it is one, or else pass --force-header", values[0])
	}
	mayBeTitle := len(h.fields) != len(options.TargetTypes) || slices.ContainsFunc(h.fields, func(field headerField) bool { return field.text == "" })
	if mayBeTitle && h.firstRow != nil && h.firstRow.isReportHeader(h.firstRow.listNumbers()) {
		return false, errors.New("names none of the columns and precedes a series of years, so it may be a title: remove it if it is one, or else pass --force-header")
	}
	if !hasName && len(values) == 0 && !isRepeated && !h.hasMostlyLabels(options.TargetColumns) {
		return false, errors.New("names none of the columns and fits their types, so it may be a row: omit --header if it is one, or else pass --force-header")
	}
	return hasName && len(values) == 0, nil
}

// hasMostlyLabels reports whether over half of the fields have a word of labelWords or of columnNames.
func (h *unknownHeader) hasMostlyLabels(columnNames []string) bool {
	knownWords, labelCount := append(wordPattern.FindAllString(strings.Join(columnNames, " "), -1), labelWords...), 0
	isKnown := func(word string) bool {
		return slices.ContainsFunc(knownWords, func(known string) bool { return strings.EqualFold(known, word) })
	}
	for _, field := range h.fields {
		if slices.ContainsFunc(wordPattern.FindAllString(field.text, -1), isKnown) {
			labelCount++
		}
	}
	return 2*labelCount > len(h.fields)
}

func (h *unknownHeader) listNumbers() (numbers []string) {
	for _, field := range h.fields {
		if field.shape == getShape("1") {
			numbers = append(numbers, field.text)
		}
	}
	return numbers
}

// isReportHeader reports whether values, which are fields of the line, name a column for each of several years. Few rows have years there.
func (h *unknownHeader) isReportHeader(values []string) bool {
	return isYearSeries(values) && 10*h.yearRowCount < h.rowCount
}

// isYearSeries reports whether texts are at least two years, at a regular interval of at most a decade.
func isYearSeries(texts []string) bool {
	var steps []int
	for index := 1; index < len(texts); index++ {
		previous, _ := strconv.Atoi(texts[index-1]) // yearPattern refuses any other text.
		year, _ := strconv.Atoi(texts[index])
		steps = append(steps, year-previous)
	}
	steps = slices.Compact(steps)
	return len(steps) == 1 && slices.Contains([]int{1, 2, 5, 10}, max(steps[0], -steps[0])) && !slices.ContainsFunc(texts, func(text string) bool { return !yearPattern.MatchString(text) })
}

func acceptsText(columnType types.Type, text string) bool {
	_, err := types.ParseText(columnType, text, nil)
	return err == nil
}

// checkUnknownHeaders fails if a header without any name of a column may be a row, and warns where that is only possible.
func checkUnknownHeaders(options Options, files []*inputFile, scans []fileScan) (warnings []string, err error) {
	firstIndex, headerCount := slices.IndexFunc(scans, func(scan fileScan) bool { return scan.unknownHeader != nil }), 0
	if firstIndex < 0 {
		return nil, nil
	}
	first := scans[firstIndex]
	for index, scan := range scans {
		if scan.header == "" {
			continue
		}
		if headerCount++; !slices.EqualFunc(scan.config.SplitHeader(scan.header), first.config.SplitHeader(first.header), strings.EqualFold) {
			return nil, fmt.Errorf("the first line of %s, %.80q, names no column and differs from that of %s, so one may be a row: give each file a header, or pass --force-header",
				files[firstIndex].name, first.header, files[index].name)
		}
		if index != firstIndex && scan.unknownHeader != nil {
			first.unknownHeader.addRows(scan.unknownHeader)
		}
	}
	if isCertain, err := first.unknownHeader.check(options, first.config.GetNullText(), headerCount > 1); err != nil {
		return nil, fmt.Errorf("%s, line 1: %.80q %w", files[firstIndex].name, first.header, err)
	} else if isCertain || headerCount > 1 {
		return nil, nil
	}
	return []string{fmt.Sprintf("%s starts with %.80q, which names no column, and is skipped as its header", files[firstIndex].name, first.header)}, nil
}
