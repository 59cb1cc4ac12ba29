package protocolmodel

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
)

// faultPrefix starts the description of a step that progress must not depend on.
const faultPrefix = "fault: "

// emitFunc receives a successor state and the description of the step, as for fmt.Sprintf.
type emitFunc[State any] func(next State, format string, arguments ...any)

type model[State comparable] interface {
	getInitialState() State
	listSteps(state State, emit emitFunc[State])
	// findViolation describes the invariant that state breaks, or returns "".
	findViolation(state State) string
}

// A progressModel also requires that every state can reach a goal state without a fault step.
type progressModel[State comparable] interface {
	isGoal(state State) bool
}

// A symmetricModel maps equivalent states to one, so that only one of them is explored.
type symmetricModel[State comparable] interface {
	normalizeState(state State) State
}

type result struct {
	violation  string
	trace      []string
	stateCount int
}

// A stateGraph identifies states by a 64-bit hash. Among 100 million states, a collision has a probability of 0.0003.
type stateGraph[State comparable] struct {
	model   model[State]
	seed    maphash.Seed
	hashes  []uint64
	parents []int32
}

func newStateGraph[State comparable](m model[State]) *stateGraph[State] {
	graph := &stateGraph[State]{model: m, seed: maphash.MakeSeed()}
	graph.addState(graph.hashState(m.getInitialState()), 0)
	return graph
}

func (g *stateGraph[State]) hashState(state State) uint64 {
	if symmetry, isSymmetric := g.model.(symmetricModel[State]); isSymmetric {
		state = symmetry.normalizeState(state)
	}
	return maphash.Comparable(g.seed, state)
}

func (g *stateGraph[State]) addState(hash uint64, parent int32) (index int32) {
	g.hashes, g.parents = append(g.hashes, hash), append(g.parents, parent)
	return int32(len(g.hashes) - 1)
}

// buildResult replays the path to the state at index, to obtain the step descriptions.
func (g *stateGraph[State]) buildResult(index int32, violation string) result {
	var path []uint64
	for ; index != 0; index = g.parents[index] {
		path = append(path, g.hashes[index])
	}
	outcome, state := result{violation: violation, stateCount: len(g.hashes)}, g.model.getInitialState()
	for _, hash := range slices.Backward(path) {
		description := ""
		g.model.listSteps(state, func(next State, format string, arguments ...any) {
			if description == "" && g.hashState(next) == hash {
				state, description = next, fmt.Sprintf(format, arguments...)
			}
		})
		outcome.trace = append(outcome.trace, description)
	}
	return outcome
}

// exploreStates searches breadth first, so a returned trace is a shortest one.
func exploreStates[State comparable](m model[State]) result {
	graph, queue := newStateGraph(m), []State{m.getInitialState()}
	indexes, predecessors := map[uint64]int32{graph.hashes[0]: 0}, map[int32][]int32{}
	progress, checksProgress := m.(progressModel[State])
	var goals []int32
	for current := int32(0); len(queue) > 0; current, queue = current+1, queue[1:] {
		state := queue[0]
		if violation := m.findViolation(state); violation != "" {
			return graph.buildResult(current, violation)
		}
		if checksProgress && progress.isGoal(state) {
			goals = append(goals, current)
		}
		m.listSteps(state, func(next State, format string, _ ...any) {
			if next == state {
				return
			}
			hash := graph.hashState(next)
			index, isKnown := indexes[hash]
			if !isKnown {
				index = graph.addState(hash, current)
				indexes[hash], queue = index, append(queue, next)
			}
			if checksProgress && !strings.HasPrefix(format, faultPrefix) {
				predecessors[index] = append(predecessors[index], current)
			}
		})
	}
	if index := findStalledState(len(graph.hashes), goals, predecessors); checksProgress && index >= 0 {
		return graph.buildResult(index, "permanent stall: no goal state is reachable")
	}
	return result{stateCount: len(graph.hashes)}
}

// findStalledState returns the index of the first state that cannot reach any of goals, or -1.
func findStalledState(stateCount int, goals []int32, predecessors map[int32][]int32) int32 {
	reachesGoal := make([]bool, stateCount)
	for queue := goals; len(queue) > 0; queue = queue[1:] {
		if index := queue[0]; !reachesGoal[index] {
			reachesGoal[index], queue = true, append(queue, predecessors[index]...)
		}
	}
	return int32(slices.Index(reachesGoal, false))
}

// applySteps returns the state after the steps with the given descriptions.
func applySteps[State comparable](m model[State], descriptions []string) State {
	state := m.getInitialState()
	for _, description := range descriptions {
		isFound := false
		m.listSteps(state, func(next State, format string, arguments ...any) {
			if fmt.Sprintf(format, arguments...) == description {
				state, isFound = next, true
			}
		})
		if !isFound {
			panic(fmt.Sprintf("step %q is not enabled", description))
		}
	}
	return state
}
