package protocolmodel

import (
	"flag"
	"strings"
	"testing"
)

var usesLargeBounds = flag.Bool("large", false, "explore the models with larger bounds, which takes minutes and gigabytes")

// A ruleSet has one bit for each rule of one model.
type ruleSet uint32

func (r ruleSet) has(rule ruleSet) bool { return r&rule != 0 }

type namedRule struct {
	rule ruleSet
	name string
}

// checkModel explores m in a subtest and logs the state count and any trace.
func checkModel[State comparable](t *testing.T, name string, m model[State], expectsViolation bool) {
	t.Run(name, func(t *testing.T) {
		if !*usesLargeBounds {
			t.Parallel()
		}
		outcome := exploreStates(m)
		if outcome.violation == "" {
			t.Logf("no violation in %d states", outcome.stateCount)
		} else {
			t.Logf("VIOLATION after %d states: %s\n%s", outcome.stateCount, outcome.violation, strings.Join(outcome.trace, "\n"))
		}
		if hasViolation := outcome.violation != ""; hasViolation != expectsViolation {
			t.Errorf("hasViolation = %t, expected %t", hasViolation, expectsViolation)
		}
	})
}

// checkRules expects no violation with all rules, and one without any one rule.
func checkRules[State comparable](t *testing.T, newModel func(ruleSet) model[State], rules []namedRule) {
	allRules := combineRules(rules)
	checkModel(t, "all rules", newModel(allRules), false)
	for _, removed := range rules {
		checkModel(t, "without: "+removed.name, newModel(allRules&^removed.rule), true)
	}
}

func combineRules(rules []namedRule) (combined ruleSet) {
	for _, named := range rules {
		combined |= named.rule
	}
	return combined
}

// chooseBound returns large if the -large flag is set, and otherwise small.
func chooseBound(small, large uint8) uint8 {
	if *usesLargeBounds {
		return large
	}
	return small
}
