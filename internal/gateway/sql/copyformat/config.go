// Package copyformat reads and writes the text, CSV and binary formats of COPY.
//
// A Reader streams: it holds one buffer of input, bounded by the row size limit, and its values
// point into that buffer. It accepts what PostgreSQL accepts, except for input that is probably
// not what its author meant (reordered or misplaced headers, dates that read both ways, data after the
// end marker). Those get an error that names the cause.
package copyformat

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"golang.org/x/text/encoding/charmap"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Column is one column of the COPY column list.
type Column struct {
	Name string
	Type types.Type
	// NotNull lets an import skip a row of empty fields.
	NotNull bool
}

// Option is one entry of the option list, as the parser reports it.
type Option struct {
	// Name is in lower case, such as "format" or "force_not_null".
	Name string
	// Value is the argument as text ("true", "1", "csv"), or "*". HasValue is false if there is none.
	Value    string
	HasValue bool
	// Columns is the argument of a FORCE_* option.
	Columns []string
}

const (
	formatText   = "text"
	formatCSV    = "csv"
	formatBinary = "binary"

	// endMarker on a line of its own ends data in the text format.
	endMarker = `\.`
	// ByteOrderMark is skipped at the start of input, unless it may be data.
	ByteOrderMark = "\ufeff"
	// binarySignature starts the binary format. Flags and the length of an extension follow it.
	binarySignature = "PGCOPY\n\xff\r\n\x00"
	// BinaryHeader is what precedes the rows in the binary format.
	BinaryHeader = binarySignature + "\x00\x00\x00\x00\x00\x00\x00\x00"
)

// columnConfig is a column with its FORCE_* options.
type columnConfig struct {
	Column
	forceQuote, forceNotNull, forceNull bool
}

// Config is a validated description of one COPY.
type Config struct {
	// IsInDump reports that the input is a section of a dump, which has no byte order mark.
	IsInDump                 bool
	tableName                string
	columns                  []columnConfig
	format                   string
	delimiter, quote, escape byte
	null                     string
	hasHeader, matchesHeader bool
	// characterSet is nil for UTF-8.
	characterSet *charmap.Charmap
	// dateOrder is "mdy", "dmy", or empty if dates such as 01/02/2024 are refused.
	dateOrder string
}

var characterSets = map[string]*charmap.Charmap{
	"utf8": nil, "unicode": nil, "latin1": charmap.ISO8859_1, "iso88591": charmap.ISO8859_1,
	"latin2": charmap.ISO8859_2, "iso88592": charmap.ISO8859_2, "latin9": charmap.ISO8859_15, "iso885915": charmap.ISO8859_15,
	"win1250": charmap.Windows1250, "windows1250": charmap.Windows1250, "win1251": charmap.Windows1251,
	"windows1251": charmap.Windows1251, "win1252": charmap.Windows1252, "windows1252": charmap.Windows1252,
}

// NewConfig validates options for COPY FROM (isInput) or COPY TO. tableName appears in errors.
func NewConfig(tableName string, columns []Column, options []Option, isInput bool) (*Config, error) {
	config := &Config{tableName: tableName, format: formatText, delimiter: '\t', null: `\N`, quote: '"'}
	for _, column := range columns {
		config.columns = append(config.columns, columnConfig{Column: column})
	}
	// The format comes first, since it sets the defaults of the other options.
	for index, option := range options {
		if slices.ContainsFunc(options[:index], func(earlier Option) bool { return earlier.Name == option.Name }) {
			return nil, sqlerror.New(pgerrcode.SyntaxError, "conflicting or redundant options")
		}
		if option.Name == "format" {
			config.format = option.Value
		}
	}
	switch config.format {
	case formatCSV:
		config.delimiter, config.null = ',', ""
	case formatText, formatBinary:
	default:
		return nil, sqlerror.Newf(pgerrcode.InvalidParameterValue, "COPY format %q not recognized", config.format)
	}
	for _, option := range options {
		if err := config.applyOption(option, isInput); err != nil {
			return nil, err
		}
	}
	if config.escape == 0 {
		config.escape = config.quote
	}
	return config, config.checkCharacters()
}

// IsBinary reports whether the format is binary, for CopyInResponse and CopyOutResponse.
func (c *Config) IsBinary() bool { return c.format == formatBinary }

func (c *Config) isCSV() bool { return c.format == formatCSV }

// mayStartWithMarkAsData reports whether COPY TO can have written U+FEFF at the start of the input. It quotes such a value
// in CSV, but the text format has no escape that all clients decode.
func (c *Config) mayStartWithMarkAsData() bool {
	return !c.isCSV() && !c.hasHeader && len(c.columns) > 0 && c.columns[0].Type.GetPhysicalType().IsText()
}

func (c *Config) getWireFormat() types.Format {
	if c.IsBinary() {
		return types.BinaryFormat
	}
	return types.TextFormat
}

func (c *Config) applyOption(option Option, isInput bool) (err error) {
	name, keyword := strings.ToUpper(option.Name), strings.ToLower(option.Value)
	switch isForce := strings.HasPrefix(name, "FORCE_"); {
	case (name == "DELIMITER" || name == "NULL") && c.IsBinary():
		return sqlerror.Newf(pgerrcode.SyntaxError, "cannot specify %s in BINARY mode", name)
	case (name == "QUOTE" || name == "ESCAPE" || isForce) && !c.isCSV():
		return sqlerror.Newf(pgerrcode.FeatureNotSupported, "COPY %s requires CSV mode", name)
	case !option.HasValue && !isForce && name != "HEADER" && name != "FREEZE":
		return sqlerror.Newf(pgerrcode.SyntaxError, "%s requires a parameter", option.Name)
	}
	switch name {
	case "FORMAT", "FREEZE":
	case "DELIMITER":
		c.delimiter, err = parseCharacter(option)
	case "QUOTE":
		c.quote, err = parseCharacter(option)
	case "ESCAPE":
		c.escape, err = parseCharacter(option)
	case "NULL":
		c.null = option.Value
	case "HEADER":
		err = c.applyHeader(option, isInput)
	case "FORCE_QUOTE", "FORCE_NOT_NULL", "FORCE_NULL":
		err = c.applyForce(name, option, isInput)
	case "ENCODING":
		var isKnown bool
		c.characterSet, isKnown = characterSets[strings.NewReplacer("-", "", "_", "").Replace(keyword)]
		if !isKnown {
			return sqlerror.Newf(pgerrcode.InvalidParameterValue, "COPY encoding %q is not supported", option.Value).
				WithHint("Use UTF8, LATIN1, LATIN2, LATIN9, WIN1250, WIN1251 or WIN1252.")
		}
	case "DATE_ORDER":
		c.dateOrder = keyword
		if keyword != "mdy" && keyword != "dmy" || !isInput {
			return sqlerror.New(pgerrcode.InvalidParameterValue, "COPY DATE_ORDER must be 'mdy' or 'dmy', and applies only to COPY FROM")
		}
	case "ON_ERROR", "DEFAULT", "LOG_VERBOSITY", "REJECT_LIMIT":
		if name != "ON_ERROR" || keyword != "stop" {
			return sqlerror.NewUnsupported("COPY option " + name)
		}
	default:
		return sqlerror.Newf(pgerrcode.SyntaxError, "option %q not recognized", option.Name)
	}
	return err
}

func parseCharacter(option Option) (byte, error) {
	if len(option.Value) != 1 {
		return 0, sqlerror.Newf(pgerrcode.FeatureNotSupported, "COPY %s must be a single one-byte character", option.Name)
	}
	return option.Value[0], nil
}

func (c *Config) applyHeader(option Option, isInput bool) error {
	keyword := strings.ToLower(option.Value)
	c.matchesHeader = keyword == "match"
	c.hasHeader = !option.HasValue || slices.Contains([]string{"true", "on", "1", "match"}, keyword)
	switch {
	case !c.hasHeader && !slices.Contains([]string{"false", "off", "0"}, keyword):
		return sqlerror.New(pgerrcode.SyntaxError, `header requires a Boolean value or "match"`)
	case c.matchesHeader && !isInput:
		return sqlerror.New(pgerrcode.FeatureNotSupported, `cannot use "match" with HEADER in COPY TO`)
	case c.hasHeader && c.IsBinary():
		return sqlerror.New(pgerrcode.FeatureNotSupported, "cannot specify HEADER in BINARY mode")
	}
	return nil
}

func (c *Config) applyForce(name string, option Option, isInput bool) error {
	if (name == "FORCE_QUOTE") == isInput {
		return sqlerror.Newf(pgerrcode.FeatureNotSupported, "COPY %s cannot be used in this direction", name)
	}
	for _, columnName := range option.Columns {
		if c.findColumn(columnName) < 0 {
			return sqlerror.Newf(pgerrcode.InvalidColumnReference, "%s column %q not referenced by COPY", name, columnName)
		}
	}
	for index := range c.columns {
		column := &c.columns[index]
		flags := map[string]*bool{"FORCE_QUOTE": &column.forceQuote, "FORCE_NOT_NULL": &column.forceNotNull, "FORCE_NULL": &column.forceNull}
		*flags[name] = option.Value == "*" || slices.Contains(option.Columns, column.Name)
	}
	return nil
}

func (c *Config) findColumn(name string) int {
	return slices.IndexFunc(c.columns, func(column columnConfig) bool { return column.Name == name })
}

// checkCharacters refuses special characters that would make the data ambiguous.
func (c *Config) checkCharacters() error {
	var problem string
	switch {
	case strings.ContainsAny(string(c.delimiter)+c.null, "\r\n"):
		problem = "COPY delimiter and null representation cannot use newline or carriage return"
	case !c.isCSV() && strings.IndexByte(`\.abcdefghijklmnopqrstuvwxyz0123456789`, c.delimiter) >= 0:
		problem = `COPY delimiter cannot be "` + string(c.delimiter) + `"`
	case c.isCSV() && c.delimiter == c.quote:
		problem = "COPY delimiter and quote must be different"
	case strings.IndexByte(c.null, c.delimiter) >= 0:
		problem = "COPY delimiter character must not appear in the NULL specification"
	case c.isCSV() && strings.IndexByte(c.null, c.quote) >= 0:
		problem = "CSV quote character must not appear in the NULL specification"
	default:
		return nil
	}
	return sqlerror.New(pgerrcode.InvalidParameterValue, problem)
}
