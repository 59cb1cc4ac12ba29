package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
)

// fileLayout is the column list and the options of the COPY statements for one file.
type fileLayout struct {
	// columns is empty for all columns of the table.
	columns     []string
	copyOptions []copyformat.Option
	// hasUnknownHeader is set if no name of the header denotes a column, unless the user has confirmed that.
	hasUnknownHeader bool
}

func (o Options) getDefaultLayout() *fileLayout {
	return &fileLayout{columns: o.Columns, copyOptions: o.CopyOptions}
}

// createConfig checks the options that name columns only if the columns are known. The gateway checks them too.
func (l *fileLayout) createConfig(options Options) (*copyformat.Config, error) {
	names := l.columns
	if len(names) == 0 {
		names = options.TargetColumns
	}
	var columns []copyformat.Column
	for _, name := range names {
		columns = append(columns, copyformat.Column{Name: name})
	}
	copyOptions := slices.DeleteFunc(slices.Clone(l.copyOptions), func(option copyformat.Option) bool { return option.Columns != nil && columns == nil })
	return copyformat.NewConfig(options.Table, columns, copyOptions, true)
}

// resolveLayout derives the layout of a file from its header, which may be "".
func resolveLayout(options Options, header string, isFirstLine bool) (*fileLayout, error) {
	if header == "" || len(options.TargetColumns) == 0 {
		return options.getDefaultLayout(), nil
	}
	split, err := chooseDelimiter(options, header)
	if err != nil {
		return nil, err
	}
	layout, isInOrder, hasUnknownName := split.layout, true, false
	var columns []string
	for index, matches := range split.matches {
		if len(matches) == 0 {
			hasUnknownName = true
		} else if index >= len(options.TargetColumns) || !slices.Contains(matches, options.TargetColumns[index]) {
			isInOrder = false
		}
		columns = append(columns, matches...)
	}
	targetList := strings.Join(options.TargetColumns, ", ")
	switch {
	case len(columns) == 0 && !isFirstLine && !options.ForcesHeader:
		return nil, fmt.Errorf("%.80q follows an empty line and names none of the columns %s, so it may be a row: make the header the first line", header, targetList)
	case len(options.Columns) > 0 && !isInOrder:
		return nil, fmt.Errorf("the header %.80q has another order than --columns %s: correct --columns, or omit it to match by name", header, targetList)
	case len(options.Columns) > 0:
		layout.hasUnknownHeader = len(columns) == 0 && !options.ForcesHeader
		return layout, nil
	case isInOrder && !hasUnknownName && len(split.names) == len(options.TargetColumns):
		return layout, nil
	case !utf8.ValidString(header) || strings.Contains(header, "\x00"):
		return nil, errors.New("the header is not UTF-8 text: save the file as UTF-8, or pass --encoding")
	case len(columns) == 0:
		return nil, fmt.Errorf("the header %.80q names none of the columns %s: remove any title or sep= line before the header, or pass --delimiter or --columns", header, targetList)
	}
	layout.columns = columns
	return layout, split.checkNames(targetList)
}

// splitHeader is a header as one delimiter divides it.
type splitHeader struct {
	layout *fileLayout
	names  []string
	// matches has the columns that each name can denote.
	matches [][]string
	// score ranks delimiters by their matching names, and then by whether they give a field per column.
	score int
}

func newSplitHeader(options Options, header string, extraOptions ...copyformat.Option) (splitHeader, error) {
	split := splitHeader{layout: &fileLayout{columns: options.Columns, copyOptions: slices.Concat(options.CopyOptions, extraOptions)}}
	config, err := split.layout.createConfig(options)
	if err != nil {
		return split, err
	}
	split.names = config.SplitHeader(header)
	for _, name := range split.names {
		matches := copyformat.ListMatchingColumns(name, options.TargetColumns)
		split.matches = append(split.matches, matches)
		split.score += 2 * min(len(matches), 1)
	}
	if len(split.names) == len(options.TargetColumns) {
		split.score++
	}
	return split, nil
}

// chooseDelimiter splits header by the delimiter of options or, in CSV without one, by that with the best score.
func chooseDelimiter(options Options, header string) (splitHeader, error) {
	isCSV := slices.ContainsFunc(options.CopyOptions, func(option copyformat.Option) bool { return option.Name == "format" && option.Value == "csv" })
	hasDelimiter := slices.ContainsFunc(options.CopyOptions, func(option copyformat.Option) bool { return option.Name == "delimiter" })
	standard, err := newSplitHeader(options, header)
	if err != nil || !isCSV || hasDelimiter {
		return standard, err
	}
	splits := []splitHeader{standard}
	for _, delimiter := range copyformat.HeaderDelimiters[1:] {
		// A character of the quote or null option is no delimiter.
		if split, err := newSplitHeader(options, header, copyformat.Option{Name: "delimiter", Value: string(delimiter), HasValue: true}); err == nil && len(split.names) > 1 {
			splits = append(splits, split)
		}
	}
	slices.SortStableFunc(splits, func(a, b splitHeader) int { return cmp.Compare(b.score, a.score) })
	if len(splits) > 1 && splits[0].score > 0 && splits[0].score == splits[1].score {
		return standard, fmt.Errorf("the header %.80q has several possible delimiters: pass --delimiter", header)
	}
	return splits[0], nil
}

// checkNames fails unless each name denotes a column of its own.
func (s splitHeader) checkNames(targetList string) error {
	fieldNumbers := map[string]int{}
	for index, matches := range s.matches {
		switch field := fmt.Sprintf("header field %d, %.80q,", index+1, s.names[index]); {
		case s.names[index] == "":
			return fmt.Errorf("header field %d has no name: name it, or remove that field and its delimiter from every line", index+1)
		case len(matches) == 0:
			return fmt.Errorf("%s names none of the columns %s: rename or remove that field, or list the file's columns in --columns", field, targetList)
		case len(matches) > 1:
			return fmt.Errorf("%s can name any of the columns %q: use the exact name", field, matches)
		case fieldNumbers[matches[0]] > 0:
			return fmt.Errorf("%s names the same column as field %d: rename or remove one of them", field, fieldNumbers[matches[0]])
		}
		fieldNumbers[matches[0]] = index + 1
	}
	return nil
}

// listWarnings describes how the file may be read otherwise than its author meant.
func (s *fileScan) listWarnings(targetColumns []string) (warnings []string) {
	layout := s.layout
	missing := slices.DeleteFunc(slices.Clone(targetColumns), func(name string) bool { return slices.Contains(layout.columns, name) })
	if len(layout.columns) > 0 && len(missing) > 0 {
		warnings = append(warnings, fmt.Sprintf("lacks the columns %q, which get their defaults", missing))
	}
	if slices.ContainsFunc(s.config.SplitHeader(s.header), func(name string) bool { return name != strings.TrimSpace(name) }) {
		warnings = append(warnings, "has spaces around header fields; spaces around a text field are part of its value")
	}
	if s.hasAmbiguousNull {
		warnings = append(warnings, "quotes all header fields, and has a quoted NULL text, which is a value unless --force-null names its column")
	}
	return warnings
}
