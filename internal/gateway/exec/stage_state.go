package exec

import "ordex.invalid/ordex.git/internal/gateway/plan"

// A stage inside a concurrentExpand has an operator for each task. This file has what those operators share.

// stageState lasts for one execution of a query.
type stageState interface{ close() }

// getStageState returns the state under key, which newState creates on first use.
func getStageState[State stageState](q *Query, key any, newState func() State) State {
	state, isFound := q.statesByKey[key].(State)
	if !isFound {
		state = newState()
		q.statesByKey[key] = state
		q.states = append(q.states, state)
	}
	return state
}

// memoryPurpose tells apart the kinds of memory that one stage can have.
type memoryPurpose uint8

const (
	memoryForRows memoryPurpose = iota
	memoryForReplies
	memoryForTasks
)

type memoryKey struct {
	stage   *stage
	purpose memoryPurpose
}

func (q *Query) newAccount(s *stage, purpose memoryPurpose) *account {
	memory, isFound := q.statesByKey[memoryKey{s, purpose}].(*stageMemory)
	if !isFound {
		memory = q.budget.addStage(purpose)
		q.statesByKey[memoryKey{s, purpose}] = memory
		if profile := q.getProfile(s); profile != nil {
			profile.memories = append(profile.memories, memory)
		}
	}
	return &account{stageMemory: memory}
}

func (q *Query) getFetcher(s *stage) *fetcher {
	f, isFound := q.statesByKey[s].(*fetcher)
	if !isFound {
		f = &fetcher{query: q, step: s.step.(*plan.Lookup), estimates: &s.estimates, account: q.newAccount(s, memoryForReplies), profile: q.getProfile(s)}
		f.freeChunks, f.freePages, f.freeBatches = newIdleList[*chunk](&q.budget), newIdleList[*page](&q.budget), newIdleList[*batch](&q.budget)
		f.beginExecution()
		q.statesByKey[s] = f
		q.fetchers = append(q.fetchers, f)
	}
	return f
}
