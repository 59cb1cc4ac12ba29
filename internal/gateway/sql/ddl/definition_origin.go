package ddl

import (
	"regexp"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// QueryTextSource is implemented by the Session of the expr.Context.
type QueryTextSource interface {
	// GetQueryText returns the query string of the running statement.
	GetQueryText() string
}

const (
	// linePattern matches the rest of a line, which a literal may continue.
	linePattern          = `(?:[^'\n]|'[^']*')*`
	namePattern          = `(?:[a-z_][a-z0-9_]*|(?:"[^"]*")+)`
	qualifiedNamePattern = `(?:` + namePattern + `\.)?` + namePattern
	typePattern          = `(?:character varying|double precision|` + qualifiedNamePattern + `)(?:\(\d+(?:,-?\d+)?\))?(?: with(?:out)? time zone)?(?:\[\])?`
	// columnPattern matches a column without inline constraints, and with any default in parentheses.
	columnPattern     = namePattern + ` ` + typePattern + `(?: COLLATE ` + namePattern + `)?(?: NOT NULL)?(?: DEFAULT \(` + linePattern + `| GENERATED .*\(START WITH .*|,)?`
	constraintPattern = `CONSTRAINT ` + namePattern + ` (?:PRIMARY KEY|UNIQUE|CHECK) \(` + linePattern
	nameListPattern   = `\(` + namePattern + `(?:, ` + namePattern + `)*\)`
	foreignKeyPattern = `FOREIGN KEY ` + nameListPattern + ` REFERENCES ` + qualifiedNamePattern + nameListPattern + `(?: [A-Z]+)*`
)

var (
	// unmarkedDumpPattern matches the layout of the statements with definitions in a dump of release 0.1 or 0.2.
	unmarkedDumpPattern = regexp.MustCompile(`^(?:CREATE TABLE ` + qualifiedNamePattern + ` \(\n(?:    (?:` + columnPattern + `|` + constraintPattern + `)?\n)+\)(?: WITH \(hash_buckets='\d+'\))?` +
		`|CREATE VIEW ` + namePattern + `\.` + namePattern + ` \(` + namePattern + `(?:, ` + namePattern + `)*\) AS \(*(?:SELECT|VALUES|WITH) ` + linePattern +
		`|ALTER TABLE ` + qualifiedNamePattern + ` ADD CONSTRAINT ` + namePattern + ` (?:CHECK \(\(` + linePattern + `\)\) NOT VALID|` + foreignKeyPattern + `));$`)
	// typeAliasPattern matches a column whose type has a name that no dump prints.
	typeAliasPattern = regexp.MustCompile(`(?m)^    ` + namePattern +
		` (?:int[248]?|float[48]?|bool|decimal|(?:var)?char|timestamp(?:tz)?|(?:small|big)?serial)(?:\([\d,]+\))?(?:\[\])?(?: [A-Z]|,?$)`)
	// ambiguousPattern matches what has another meaning in such a dump than in PostgreSQL.
	ambiguousPattern = regexp.MustCompile(`(?i)'(?:now|today|tomorrow|yesterday)\b[^']*'|\bJSON_(?:OBJECT|ARRAY)\b`)
)

// isInUnmarkedDump reports whether psql may be loading a dump of release 0.1 or 0.2. Those set nothing in the session, and
// psql does not send their first line.
func (s *statement) isInUnmarkedDump() bool {
	if s.getSetting("application_name") != "psql" {
		return false
	}
	text := s.evaluation.Session.(QueryTextSource).GetQueryText()
	return unmarkedDumpPattern.MatchString(text) && !typeAliasPattern.MatchString(text)
}

// reportAmbiguousDefinition tells a user who has written a statement in the layout of an unmarked dump how it is read.
func (s *statement) reportAmbiguousDefinition(construct string) {
	if construct != "" && !s.hasReportedAmbiguity {
		s.hasReportedAmbiguity = true
		s.host.SendNotice(sqlerror.Newf(pgerrcode.Warning, "the statement has the exact layout of a dump of Ordex 0.2, so %s has the meaning of that release", construct).
			WithHint("For PostgreSQL's meaning, change the statement's white space or letter case."))
	}
}

// acceptDumpedConstraint reports whether the statement is part of a dump, which keeps a constraint that PostgreSQL would
// refuse or merge. It sends a notice if only the layout indicates that.
func (s *statement) acceptDumpedConstraint(name string) bool {
	if s.isInDumpMode() {
		return true
	}
	if !s.isInUnmarkedDump() {
		return false
	}
	s.reportAmbiguousDefinition(`constraint "` + name + `"`)
	return true
}

// isListedAsLegacy reports whether the dump that the session loads has key in its catalog.LegacyDefinitionsSetting.
func (s *statement) isListedAsLegacy(key string) bool {
	return s.isInDumpMode() && strings.Contains(s.getSetting(catalog.LegacyDefinitionsSetting), key)
}

// newDefiner returns the definer for a definition of the statement. key is its item in catalog.LegacyDefinitionsSetting.
func (s *statement) newDefiner(key string) planner.Definer {
	definer := planner.Definer{Context: s.evaluation}
	switch {
	case s.isListedAsLegacy(key) || s.isInDumpMode() && s.getSetting(catalog.LegacyDefinitionsSetting) == catalog.AllDefinitions:
		definer.Origin = planner.OriginLegacy
	case s.isInDumpMode():
		definer.Origin = planner.OriginDump
	case s.isInUnmarkedDump():
		definer.Origin = planner.OriginUnmarkedDump
		s.reportAmbiguousDefinition(ambiguousPattern.FindString(s.evaluation.Session.(QueryTextSource).GetQueryText()))
	}
	return definer
}

// newRedefiner returns the definer that binds previous again, with its variant, after a change of a column's type.
func (s *statement) newRedefiner(previous catalog.Definition) planner.Definer {
	if previous.IsLegacy() {
		return planner.Definer{Context: s.evaluation, Origin: planner.OriginLegacy}
	}
	return planner.Definer{Context: s.evaluation, Origin: planner.OriginDump}
}
