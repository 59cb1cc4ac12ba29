package exec

import (
	"fmt"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// buildPipeline creates the operators of stages and returns the last.
func (q *Query) buildPipeline(input operator, stages []*stage) operator {
	for _, s := range stages {
		input = q.buildOperator(input, s)
		q.operators = append(q.operators, input)
		if q.profiles != nil {
			input = q.getProfile(s).wrap(input)
		}
	}
	return input
}

func (q *Query) buildOperator(input operator, s *stage) operator {
	switch step := s.step.(type) {
	case *plan.Lookup:
		return q.buildLookup(input, s, step)
	case *plan.Filter:
		return &filter{operator: input, query: q, step: step}
	case *plan.Project:
		return &project{operator: input, query: q, step: step}
	case *plan.Limit:
		return &limit{input: input, query: q, step: step, depth: s.depth, isCorrelated: len(getReadSlots(step)) > 0}
	case *plan.Nested:
		begin := &groupBegin{input: input, query: q, depth: s.depth + 1, outerRow: newHeldRow(s.liveSlots)}
		q.operators = append(q.operators, begin)
		return &groupEnd{input: q.buildPipeline(begin, s.children), begin: begin, query: q, kind: step.Kind, nestedSlots: s.outputSlots}
	case *plan.Values:
		return q.buildExpand(input, s, &valuesExpansion{query: q, step: step})
	case *plan.Generate:
		return q.buildExpand(input, s, &generatorExpansion{query: q, step: step})
	case *plan.HashJoin:
		return q.buildExpand(input, s, &hashJoinExpansion{
			query: q, account: q.addAccount(s), build: q.buildPipeline(&initialRow{}, s.children),
			buildKey: rowKey{columns: step.BuildKeys}, probeKey: rowKey{columns: step.ProbeKeys}, rows: rowBuffer{slots: s.keptSlots},
		})
	case *plan.SharedScan:
		result := q.getSharedResult(s, step.Source)
		return q.buildExpand(input, s, &sharedExpansion{result: result, slots: step.Slots, inputRow: newHeldRow(result.inputs.slots)})
	case *plan.Distinct:
		return &distinct{
			operator: input, query: q, account: q.addAccount(s),
			runs: runDetector{key: rowKey{columns: step.Keys[:step.PresortedCount]}}, key: rowKey{columns: step.Keys[step.PresortedCount:]},
		}
	case *plan.Sort:
		return q.buildCollect(input, s, getSortColumns(step.Keys[:step.PresortedCount]), q.buildSorter(s, step))
	case *plan.Aggregate:
		return q.buildCollect(input, s, step.Keys[:step.PresortedCount], &aggregator{
			query: q, account: q.addAccount(s), step: step,
			key: rowKey{columns: step.Keys[step.PresortedCount:]}, firstRows: rowBuffer{slots: s.keptSlots},
		})
	}
	panic(fmt.Sprintf("no operator for the plan step %T", s.step))
}

func (q *Query) buildLookup(input operator, s *stage, step *plan.Lookup) operator {
	f := fetcher{query: q, step: step, estimates: &s.estimates, account: q.addAccount(s), profile: q.getProfile(s)}
	if step.Merge {
		return q.buildExpand(input, s, &mergeExpansion{fetcher: f})
	}
	result := &lookup{stageLayout: s.stageLayout, fetcher: f, input: input}
	f.account.discardReadAhead = result.discardReadAhead
	for _, earlier := range q.operators {
		if host, ok := earlier.(*lookup); ok && s.host != nil && host.step == s.host.step {
			host.allCompanions = append(host.allCompanions, result)
		}
	}
	return result
}

func (q *Query) buildExpand(input operator, s *stage, expansion expansion) operator {
	return &expand{input: input, query: q, expansion: expansion, inputRow: newHeldRow(s.liveSlots)}
}

func (q *Query) buildCollect(input operator, s *stage, presorted []plan.Column, collector collector) operator {
	return &collect{
		input: input, query: q, depth: s.depth, collector: collector,
		runs: runDetector{key: rowKey{columns: presorted}}, heldRow: newHeldRow(s.liveSlots),
	}
}

func (q *Query) buildSorter(s *stage, step *plan.Sort) *sorter {
	result := &sorter{
		query: q, account: q.addAccount(s), isPresorted: step.PresortedCount > 0, mayTruncate: step.MayTruncate,
		rows: rowBuffer{slots: s.liveSlots}, spare: rowBuffer{slots: s.liveSlots},
	}
	for _, key := range step.Keys[step.PresortedCount:] {
		result.keys = append(result.keys, sortKey{
			SortKey: key, columnIndex: slices.Index(s.liveSlots, key.Slot), compare: types.GetComparator(key.Type),
		})
	}
	return result
}

func (q *Query) addAccount(s *stage) *account {
	_, isLookup := s.step.(*plan.Lookup)
	result := q.budget.addAccount(isLookup)
	if p := q.getProfile(s); p != nil {
		p.account = result
	}
	return result
}
