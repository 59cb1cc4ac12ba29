package importer

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
)

var (
	numberPattern  = regexp.MustCompile(`[-+]?\d[\d.,]*`)
	addressPattern = regexp.MustCompile(`\S+@\S+`)
	yearPattern    = regexp.MustCompile(`^(19|20)\d\d$`)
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

// check fails if the line may be a row. It is none only if the table would refuse it, and it does not resemble a row with a bad value.
// isCertain is set if no field seems a value.
func (h *unknownHeader) check(targetTypes []types.Type, nullText string) (isCertain bool, err error) {
	isRefused := len(h.fields) != len(targetTypes)
	var values []string
	for index, field := range h.fields[:min(len(h.fields), len(targetTypes))] {
		switch columnType := targetTypes[index]; {
		case field.text == "" || field.text == nullText:
		case field.isShapeRepeated || field.shape == getShape("1") || acceptsText(columnType, field.text) && !acceptsText(columnType, "x"):
			values = append(values, field.text)
		case !acceptsText(columnType, field.text):
			isRefused = true
		}
	}
	// A field that its column refuses may also be a bad value, so it does not outweigh a number.
	hasNumber := slices.ContainsFunc(values, func(text string) bool { return numberPattern.MatchString(text) && !yearPattern.MatchString(text) })
	if len(values) > 0 && (!isRefused || hasNumber) {
		return false, fmt.Errorf("names none of the columns and has the value %.80q, so it may be a row: omit --header if it is one, or else pass --force-header", values[0])
	}
	mayBeTitle := len(h.fields) != len(targetTypes) || slices.ContainsFunc(h.fields, func(field headerField) bool { return field.text == "" })
	if mayBeTitle && h.firstRow != nil && h.firstRow.isReportHeader() {
		return false, errors.New("names none of the columns and precedes a series of years, so it may be a title: remove it if it is one, or else pass --force-header")
	}
	if !isRefused {
		return false, errors.New("names none of the columns and fits their types, so it may be a row: omit --header if it is one, or else pass --force-header")
	}
	return len(values) == 0, nil
}

func (h *unknownHeader) listNumbers() (numbers []string) {
	for _, field := range h.fields {
		if field.shape == getShape("1") {
			numbers = append(numbers, field.text)
		}
	}
	return numbers
}

// isReportHeader reports whether the numbers of the line name a column for each of several years. Few rows have years there.
func (h *unknownHeader) isReportHeader() bool {
	return isYearSeries(h.listNumbers()) && 10*h.yearRowCount < h.rowCount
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

// acceptsText reports whether columnType accepts text in any encoding and date order.
func acceptsText(columnType types.Type, text string) bool {
	return slices.ContainsFunc([]datetime.DateOrder{datetime.MonthFirst, datetime.DayFirst}, func(order datetime.DateOrder) bool {
		_, err := types.ParseText(columnType, strings.ToValidUTF8(text, "x"), &types.Environment{DateOrder: order})
		return err == nil
	})
}

// checkUnknownHeaders fails if a header without any name of a column may be a row, and warns if it may be an invalid one.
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
	if isCertain, err := first.unknownHeader.check(options.TargetTypes, first.config.GetNullText()); err != nil {
		return nil, fmt.Errorf("%s, line 1: %.80q %w", files[firstIndex].name, first.header, err)
	} else if isCertain || headerCount > 1 {
		return nil, nil
	}
	return []string{fmt.Sprintf("%s starts with %.80q, which names no column, and is skipped as its header", files[firstIndex].name, first.header)}, nil
}
