package protocolmodel

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

const allMetaRules = keepThreeVoters | requireExtraResponder | useNewestConfiguration | requirePredecessor | keepVotersInRecovery |
	orderConfigurationsByTerm | restoreRemovedSource

// shrinkSteps removes the silent zone of D and E.
var shrinkSteps = []string{
	"A appends entry 2, voters ABCD", "A replicates to B", "A replicates to C", "A commits entry 2 with a majority of ABCDE",
	"A appends entry 3, voters ABC", "A replicates to B", "A replicates to C", "A commits entry 3 with a majority of ABCD",
	"A replicates to B", "A replicates to C",
}

// divergenceSteps leaves an uncommitted configuration at a high index in the log of a deposed leader.
var divergenceSteps = []string{
	"A appends entry 2, a write", "A appends entry 3, a write", "A appends entry 4, a write", "A appends entry 5, voters ABCD",
	"CDE elect E, which appends entry 6", "E replicates to C", "E replicates to D", "E commits entry 6 with a majority of ABCDE",
	"E appends entry 7, voters BCDE", "E replicates to C", "E replicates to D", "E commits entry 7 with a majority of ABCDE",
}

func newShrunkMeta(stepCount int) metaState {
	return applySteps(newMetaModel(allMetaRules, newHealthyMeta(), 2), shrinkSteps[:stepCount])
}

func newMetaModel(rules ruleSet, initialState metaState, appendCount uint8) metaModel {
	return metaModel{rules: rules, initialState: initialState, maxEntryCount: initialState.entryCount + appendCount}
}

func TestMetaSafety(t *testing.T) {
	t.Parallel()
	fiveVoters, fourVoters, threeVoters := newHealthyMeta(), newShrunkMeta(4), newShrunkMeta(len(shrinkSteps))
	check := func(name string, rules ruleSet, initialState metaState, appendCount uint8, expectsViolation bool) {
		checkModel(t, name, newMetaModel(rules, initialState, appendCount), expectsViolation)
	}
	check("all rules, from five voters", allMetaRules, fiveVoters, chooseBound(3, 4), false)
	check("all rules, from four voters", allMetaRules, fourVoters, chooseBound(2, 3), false)
	check("all rules, from three voters", allMetaRules, threeVoters, chooseBound(2, 3), false)
	check("without: never below three voters", allMetaRules&^keepThreeVoters, threeVoters, 3, true)
	check("without: a majority plus one", allMetaRules&^requireExtraResponder, fiveVoters, 1, true)
	check("without: of the newest configuration", allMetaRules&^useNewestConfiguration, threeVoters, 1, true)
	check("without: and of its predecessor", allMetaRules&^requirePredecessor, fiveVoters, 3, true)
	check("without: recovery keeps the voter set", allMetaRules&^keepVotersInRecovery, threeVoters, 1, true)
	check("without: a source that was being removed stays a voter", allMetaRules&^restoreRemovedSource, threeVoters, 2, true)
	check("three responders of four voters", allMetaRules|acceptThreeOfFour, fourVoters, 2, true)
	diverged := applySteps(newMetaModel(allMetaRules, fiveVoters, 6), divergenceSteps)
	check("all rules, from a diverged log", allMetaRules, diverged, chooseBound(1, 2), false)
	check("without: newest by epoch, term and index", allMetaRules&^orderConfigurationsByTerm, diverged, 2, true)
}

// commitSearch reports a new committed entry as a violation, so that exploreStates stops there.
type commitSearch struct{ metaModel }

func (m commitSearch) findViolation(s metaState) string {
	if s.committedEntry > m.initialState.entryCount {
		return "committed"
	}
	return ""
}

// canCommit reports whether the reachable members can commit after the restarted ones restart on intact disks.
func canCommit(s metaState, reachable, restarted memberSet, storesCommittedConfiguration bool) bool {
	for index, member := range s.members {
		if restarted.contains(index) {
			if s.restartMember(index, member.lastEntry); !storesCommittedConfiguration {
				s.members[index].committedConfiguration = 1
			}
		}
	}
	s.hasRolledBack = true
	search := commitSearch{newMetaModel(allMetaRules, s, 1)}
	search.unreachable = allMembers &^ reachable
	return exploreStates(search).violation != ""
}

func TestMetaRestartWithZoneDown(t *testing.T) {
	const survivors = memberSet(0b00111)
	for stepCount := range len(shrinkSteps) + 1 {
		var tolerated memberSet
		for index := range 3 {
			if canCommit(newShrunkMeta(stepCount), survivors, 1<<index, false) {
				tolerated |= 1 << index
			}
		}
		t.Logf("after %d shrink steps, meta survives a restart of any one of %q", stepCount, tolerated)
		if stepCount == 0 && tolerated != 0 || stepCount == len(shrinkSteps) && tolerated != survivors {
			t.Errorf("tolerated = %q for stepCount %d, expected none before the shrink and %q after it", tolerated, stepCount, survivors)
		}
	}
}

func TestMetaMinimalQuorums(t *testing.T) {
	check := func(name string, s metaState, restarted memberSet, storesCommittedConfiguration bool, expected string) {
		var minimal []memberSet
		for reachable := memberSet(1); reachable <= allMembers; reachable++ {
			isSuperset := slices.ContainsFunc(minimal, func(subset memberSet) bool { return subset&reachable == subset })
			if !isSuperset && canCommit(s, reachable, restarted, storesCommittedConfiguration) {
				minimal = append(minimal, reachable)
			}
		}
		assert.Equal(t, expected, fmt.Sprintf("%v", minimal), name)
	}
	shrunk := newShrunkMeta(len(shrinkSteps))
	check("five voters, power loss", newHealthyMeta(), allMembers, false, "[ABCD ABCE ABDE ACDE BCDE]")
	check("four voters, power loss", newShrunkMeta(4), allMembers, true, "[ABCD]")
	check("three voters, no restart", shrunk, 0, false, "[AB AC BC]")
	check("three voters, power loss, commit of the change stored", shrunk, allMembers, true, "[ABC]")
	check("three voters, power loss, commit of the change not stored", shrunk, allMembers, false, "[ABCD]")
}
