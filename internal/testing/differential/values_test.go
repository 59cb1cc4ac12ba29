package differential

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// sqlType is a type with the text formats of its test values.
type sqlType struct {
	name string
	// family groups the types that can be compared with each other.
	family string
	// common values recur across the family, so that filters and joins match. Extreme values are
	// valid, and every comparison within the family accepts them.
	common, extreme []string
}

// createEnumSQL defines the enum among sqlTypes, whose order is neither that of its labels nor that of their addition.
const createEnumSQL = `CREATE TYPE priority AS ENUM ('low', 'high', 'NULL', '');
	ALTER TYPE priority ADD VALUE 'medium' AFTER 'low'; ALTER TYPE priority ADD VALUE 'é b' BEFORE 'low';
	ALTER TYPE priority ADD VALUE 'urgent' AFTER 'high'`

func (t *sqlType) isArray() bool { return strings.HasSuffix(t.name, "[]") }

func splitValues(list string) []string { return strings.Split(list, "|") }

var (
	smallIntegers = splitValues("0|1|2|3|5|-1|100")
	smallDecimals = splitValues("0|1|2|3|5|-1|100|1.5|2.50|1.0|0.1")
	commonTexts   = splitValues("|a|ab|abc|b|B|é|a b|b%")
	commonTimes   = splitValues("2024-01-01|2024-01-02|2024-02-29|2024-01-01 12:30:00|2024-01-01 19:00:00|2024-07-04 00:00:00.000001|1999-12-31 23:59:59.5")
	extremeTimes  = splitValues("infinity|-infinity|1970-01-01|0001-01-01 BC|0099-06-15 01:02:03.456|4714-11-25 BC|294276-12-30 23:59:59|2024-11-03 01:30:00|1883-01-01 08:00")

	sqlTypes = []*sqlType{
		{"int2", "number", smallIntegers, splitValues("32767|-32768|87|88|255|256|-256|-257")},
		{"int4", "number", smallIntegers, splitValues("2147483647|-2147483648|32768|65536|-32769|16777217")},
		{"int8", "number", smallIntegers, splitValues("9223372036854775807|-9223372036854775808|2147483648|4294967297|9007199254740993|9007199254740992|-2147483649")},
		{"numeric", "number", smallDecimals, splitValues("NaN|Infinity|-Infinity|0.000|-0.5|-2.5|9223372036854775808|-9223372036854775808.5|1e-20|12345678.87654321|9999.9999|10000|1e40|32767.5|9007199254740993")},
		{"numeric(8,2)", "number", smallDecimals, splitValues("NaN|999999.99|-999999.99|0.005|-0.004")},
		{"float4", "number", smallDecimals, splitValues("NaN|Infinity|-Infinity|-0|3.4e38|1e-40|16777216|1234567|-2.5")},
		{"float8", "number", smallDecimals, splitValues("NaN|Infinity|-Infinity|-0|1.7e308|5e-324|9007199254740992|9223372036854775808|1e15|0.00001|-2.5|2147483647.5")},
		{"text", "text", commonTexts, []string{"a\x01", "a\x7f", "ab\U0010ffff", "Hello, wörld", " a ", `b\\`, "it's", "NULL", "a_c", "ÉCOLE", "a,b,,c", `{"x"}`, strings.Repeat("long ", 60), strings.Repeat("wide", 300)}},
		{"varchar(5)", "text", commonTexts, splitValues("ééééé|abcde|a |%")},
		{"char(4)", "text", commonTexts, []string{"éééé", "abcd  ", "a ", " ", "a\x01"}},
		{"int4[]", "int4[]", splitValues("{}|{1}|{1,2}|{2,1}|{1,2,3}|{0}"), splitValues("{NULL}|{1,NULL}|{-1,100,1,1}|{2147483647}")},
		{"text[]", "text[]", splitValues(`{}|{a}|{a,b}|{ab}|{""}`), splitValues(`{NULL}|{a,NULL,a}|{"a b",é,"NULL"}`)},
		{"priority", "priority", splitValues("low|medium|high|urgent"), splitValues("|é b|NULL")},
		{"bytea", "bytea", splitValues(`\x|\x00|\x01|\x0000|\x61|\xff`), splitValues(`\x0001|\x0100|\x02|\xffff|\xff00|\xfe|\x6100|a\\b\001`)},
		{"bool", "bool", splitValues("t|f"), splitValues("yes|off")},
		{"date", "time", splitValues("2024-01-01|2024-01-02|2024-02-29|2024-07-04|2000-01-01"), splitValues("infinity|-infinity|4714-11-25 BC|5874897-12-31|0001-01-01 BC|2021-01-03|1900-03-01")},
		{"timestamp", "time", commonTimes, extremeTimes},
		{"timestamptz", "time", commonTimes, append(splitValues("2024-11-03 05:30:00+00|2024-01-01 05:30:00+05:30|2024-03-10 06:59:59Z"), extremeTimes...)},
		{"interval", "interval", splitValues("0|1 day|24 hours|1 mon|30 days|-1 hour|1.5 seconds"), splitValues("infinity|-infinity|1 year 2 mons -3 days 04:05:06.789|-14 mons|100000 years|2562047788 hours|-0.000001 s")},
		{"uuid", "uuid", splitValues("00000000-0000-0000-0000-000000000000|00000000-0000-0000-0000-000000000001|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|ffffffff-ffff-ffff-ffff-ffffffffffff"), splitValues("{80000000000000000000000000000000}|00FF00FF-0000-0100-0000-0000000000ff")},
	}
)

// findTypes returns the types with a name, of a family, or all for "any".
func findTypes(name string) []*sqlType {
	var byName, byFamily []*sqlType
	for _, candidate := range sqlTypes {
		if candidate.name == name {
			byName = append(byName, candidate)
		} else if candidate.family == name || name == "any" || name == "scalar" && !candidate.isArray() {
			byFamily = append(byFamily, candidate)
		}
	}
	if byName != nil {
		return byName
	}
	return byFamily
}

// source makes the random choices of one statement, and collects its parameters.
type source struct {
	// random chooses the structure, and values the constants, so that one can vary without the other.
	random, values *rand.Rand
	statement
}

func newSource(seed, stream uint64) *source {
	return &source{random: rand.New(rand.NewPCG(seed, stream)), values: rand.New(rand.NewPCG(^seed, stream))}
}

//nolint:forbidigo // A type parameter needs a constraint.
func pick[Element any](s *source, choices ...Element) Element {
	return choices[s.random.IntN(len(choices))]
}

// decide returns true with a probability of percent.
func (s *source) decide(percent int) bool { return s.random.IntN(100) < percent }

func (s *source) startStatement() {
	s.statement = statement{protocol: protocol(s.random.IntN(int(protocolCount)))}
}

func (s *source) finishStatement(sql string) statement {
	s.sql = sql
	return s.statement
}

func (s *source) pickValue(t *sqlType, extremePercent, nullPercent int) string {
	switch {
	case s.values.IntN(100) < nullPercent:
		return nullText
	case s.values.IntN(100) < extremePercent:
		return t.extreme[s.values.IntN(len(t.extreme))]
	}
	return t.common[s.values.IntN(len(t.common))]
}

func quoteLiteral(value string) string {
	if value == nullText {
		return "NULL"
	}
	return "'" + strings.ReplaceAll(value, "'", "''") + "'"
}

// formatUntyped returns value as a quoted literal or a parameter, whose type the context decides.
func (s *source) formatUntyped(value string) string {
	if s.protocol == simpleProtocol || s.decide(25) {
		return quoteLiteral(value)
	}
	s.parameters = append(s.parameters, value)
	return fmt.Sprintf("$%d", len(s.parameters))
}

// formatTyped returns an expression of type t with the value.
func (s *source) formatTyped(value string, t *sqlType) string {
	isPlainNumber := t.name == "int4" && value != nullText || t.name == "numeric" && strings.Contains(value, ".")
	if s.decide(60) && isPlainNumber {
		return "(" + value + ")"
	}
	return s.formatUntyped(value) + "::" + t.name
}
