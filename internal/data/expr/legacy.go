package expr

import "strings"

// LegacyRules is a set of functions that give the results of cluster version 2 in place of PostgreSQL's. They differ for
// rare arguments, but the keys of stored indexes and the validity of stored rows depend on them.
type LegacyRules uint8

// The members of LegacyRules.
const (
	legacyLower LegacyRules = 1 << iota
	legacyUpper
	legacyInitcap
	legacyLike
	legacyRegex
	legacyPower
	// legacyTruncation is that of date_trunc with a zone name.
	legacyTruncation
	// legacySeparator is that of concat_ws, which keeps the padding of a char(n) separator.
	legacySeparator

	NoLegacyRules  LegacyRules = 0
	AllLegacyRules             = legacySeparator | (legacySeparator - 1)
)

var rulesByName = map[string]LegacyRules{
	"lower": legacyLower, "upper": legacyUpper, "initcap": legacyInitcap, "~~*": legacyLike, "!~~*": legacyLike,
	"~": legacyRegex, "!~": legacyRegex, "~*": legacyRegex, "!~*": legacyRegex, "^": legacyPower, "power": legacyPower, "pow": legacyPower,
	"concat_ws": legacySeparator,
}

// FindRule returns the member of LegacyRules that can affect a call of a function or operator, if any.
func FindRule(name string, argumentCount int) LegacyRules {
	if name == "date_trunc" && argumentCount == 3 {
		return legacyTruncation
	}
	return rulesByName[name]
}

// addLegacyVariant gives a variant to the latest overload of each of the space-separated names.
func (r registry) addLegacyVariant(names string, evaluate evaluator) {
	for name := range strings.FieldsSeq(names) {
		overload := r[name][len(r[name])-1]
		overload.rule = FindRule(name, len(overload.parameters))
		variant := *overload
		variant.evaluate, variant.isLegacy = evaluate, true
		overload.legacyVariant = &variant
	}
}

func (l LegacyRules) selectVariant(overload *function) *function {
	if l&overload.rule != 0 {
		return overload.legacyVariant
	}
	return overload
}

// GetRule returns the member of LegacyRules that affects node itself, if any, and whether node follows it.
func GetRule(node Expr) (rule LegacyRules, isLegacy bool) {
	switch node := node.(type) {
	case *Call:
		return node.function.rule, node.function.isLegacy
	case *Like:
		if node.IgnoreCase {
			return legacyLike, node.IsLegacy
		}
	}
	return NoLegacyRules, false
}
