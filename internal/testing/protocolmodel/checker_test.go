package protocolmodel

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// bug names a rule that a model omits. The empty bug is the real protocol.
type bug string

type model[State comparable] interface {
	// listSteps calls emit for each step that is possible in state.
	listSteps(state State, emit func(step string, next State))
	// findViolation returns a description of the invariant that state breaks, or "".
	findViolation(state State) string
}

// explore searches breadth first. It returns the shortest sequence of steps to a
// violation, followed by the violation, or nil.
func explore[State comparable](m model[State], initial State) (trace []string, stateCount int) {
	type visit struct {
		state  State
		parent int
		step   string
	}
	queue, seen := []visit{{state: initial}}, map[State]bool{initial: true}
	for current := 0; current < len(queue); current++ {
		if violation := m.findViolation(queue[current].state); violation != "" {
			for i := current; i != 0; i = queue[i].parent {
				trace = append(trace, queue[i].step)
			}
			slices.Reverse(trace)
			return append(trace, "VIOLATION: "+violation), len(queue)
		}
		m.listSteps(queue[current].state, func(step string, next State) {
			if !seen[next] {
				seen[next] = true
				queue = append(queue, visit{next, current, step})
			}
		})
	}
	return nil, len(queue)
}

// checkModel expects no violation in the real protocol, and one with each bug.
func checkModel[State comparable](t *testing.T, initial State, newModel func(bug) model[State], bugs ...bug) {
	t.Parallel()
	trace, stateCount := explore(newModel(""), initial)
	require.Empty(t, trace, strings.Join(trace, "\n"))
	t.Logf("%d states without a violation", stateCount)
	for _, planted := range bugs {
		t.Run(string(planted), func(t *testing.T) {
			trace, _ := explore(newModel(planted), initial)
			require.NotEmpty(t, trace, "the planted bug was not found")
			t.Log(strings.Join(trace, "; "))
		})
	}
}
