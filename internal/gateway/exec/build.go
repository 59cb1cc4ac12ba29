package exec

import (
	"fmt"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// buildPipeline creates the operators of stages, which start from outerRow.
func (q *Query) buildPipeline(outerRow *heldRow, stages []*stage) *pipeline {
	p := &pipeline{query: q, stages: stages}
	p.root = q.appendOperators(p, &initialRow{query: q, outerRow: outerRow}, stages)
	return p
}

// appendOperators adds the operators of stages to p and returns the last.
func (q *Query) appendOperators(p *pipeline, input operator, stages []*stage) operator {
	for len(stages) > 0 {
		if s := stages[0].section; s != nil {
			input, stages = q.appendSection(p, input, s), stages[len(s.stages):]
		} else {
			input, stages = q.appendOperator(p, input, stages[0]), stages[1:]
		}
	}
	return input
}

func (q *Query) appendOperator(p *pipeline, input operator, s *stage) operator {
	if s.hasBarrier {
		input = barrier{input}
	}
	result := q.buildOperator(p, input, s)
	p.operators = append(p.operators, result)
	if q.profiles != nil {
		return &rowCounter{operator: result, profile: q.getProfile(s)}
	}
	return result
}

func (q *Query) buildOperator(p *pipeline, input operator, s *stage) operator {
	if s.hasTasks {
		return &concurrentExpand{
			stageLayout: &s.stageLayout, input: bufferedInput{operator: input}, query: q, account: q.newAccount(s, memoryForTasks),
			outputSlots: s.outputSlots, inputs: rowBuffer{slots: s.liveSlots}, taskOperators: q.getTaskOperators(s),
		}
	}
	switch step := s.step.(type) {
	case *plan.Lookup:
		if !step.Merge {
			return q.buildLookup(p, input, s)
		}
	case *plan.HashJoin:
		if step.FilterKeyCount > 0 {
			return &intersection{
				operator: input, query: q, stage: s, account: q.newAccount(s, memoryForRows),
				buildKey: rowKey{columns: step.BuildKeys}, probeKey: rowKey{columns: step.ProbeKeys},
			}
		}
		if step.IsRepeated {
			return q.buildRepeatedHashJoin(input, s, step)
		}
	case *plan.Filter:
		return &filter{operator: input, query: q, step: step}
	case *plan.Project:
		return &project{operator: input, query: q, step: step}
	case *plan.Limit:
		return q.buildLimit(p, input, s, step)
	case *plan.Nested:
		return q.buildNested(p, input, s, s.depth+1, s.liveSlots)
	case *plan.Distinct:
		return q.buildCollect(input, s, step.Keys[:step.PresortedCount], &distinct{
			query: q, stage: s, account: q.newSpillAccount(s), key: rowKey{columns: step.Keys[step.PresortedCount:]},
		})
	case *plan.Sort:
		sort := q.buildCollect(input, s, getSortColumns(step.Keys[:step.PresortedCount]), q.buildSorter(s, step))
		sort.runOrder = buildRunOrder(step.Keys[:step.PresortedCount])
		return sort
	case *plan.Aggregate:
		if step.EmitsPrefixes {
			return q.buildPrefixAggregate(input, s, step)
		}
		if plan.ArePartitions(step.Calls) {
			return q.buildCollect(input, s, step.Keys[:step.PresortedCount], q.buildPartitioner(s, step))
		}
		return q.buildCollect(input, s, step.Keys[:step.PresortedCount], q.buildAggregator(s, step))
	}
	return &expand{input: input, query: q, expansion: q.buildExpansion(s), inputRow: newHeldRow(s.liveSlots)}
}

func (q *Query) buildExpansion(s *stage) expansion {
	switch step := s.step.(type) {
	case *plan.Lookup:
		if step.Terms != nil {
			return &termScan{fetcher: q.getFetcher(s), stage: s}
		}
		return &mergeLookup{mergeExpansion: mergeExpansion{fetcher: q.getFetcher(s), spanAccount: q.newAccount(s, memoryForRows)}, stage: s}
	case *plan.Values:
		return &valuesExpansion{query: q, step: step}
	case *plan.Generate:
		return &generatorExpansion{query: q, stage: s, step: step}
	case *plan.MergeUnion:
		return q.buildMergeUnion(s, step)
	case *plan.HashJoin:
		if step.IsSorted {
			return q.buildMergeJoin(s, step)
		}
		return q.buildHashJoin(s, step)
	case *plan.SharedScan:
		result := q.getSharedResult(s, step.Source)
		return &sharedExpansion{result: result, cursor: result.rows.NewCursor(q.newSpillAccount(s)), slots: step.Slots, inputRow: newHeldRow(result.inputs.slots)}
	case *plan.Nested:
		return q.buildNestedExpansion(s, step)
	case *plan.Iterate:
		return q.buildIterate(s, step)
	case *plan.Alternatives:
		return q.buildAlternatives(s)
	}
	panic(fmt.Sprintf("no operator for the plan step %T", s.step))
}

func (q *Query) buildCollect(input operator, s *stage, presorted []plan.Column, collector collector) *collect {
	return &collect{
		input: input, query: q, stage: s, collector: collector,
		runs: runDetector{key: rowKey{columns: presorted}}, heldRow: newHeldRow(s.liveSlots),
	}
}

// buildRunOrder returns nil if there are no keys.
func buildRunOrder(keys []plan.SortKey) *runOrder {
	if len(keys) == 0 {
		return nil
	}
	result := &runOrder{}
	for index, key := range keys {
		result.keys = append(result.keys, sortKey{SortKey: key, columnIndex: index, compare: types.GetComparator(key.Type)})
	}
	return result
}

func (q *Query) buildSorter(s *stage, step *plan.Sort) *sorter {
	result := &sorter{
		query: q, stage: s, step: step, account: q.newSpillAccount(s), rows: rowBuffer{slots: s.liveSlots}, spare: rowBuffer{slots: s.liveSlots},
	}
	for _, key := range step.Keys[step.PresortedCount:] {
		result.keys = append(result.keys, sortKey{
			SortKey: key, columnIndex: slices.Index(s.liveSlots, key.Slot), compare: types.GetComparator(key.Type),
		})
	}
	return result
}

func (q *Query) buildLookup(p *pipeline, input operator, s *stage) operator {
	f := q.getFetcher(s)
	result := &lookup{fetcher: f, input: bufferedInput{operator: input}, window: window{stageLayout: &s.stageLayout, fetcher: f}}
	for _, source := range p.lookups {
		if s.prefetchSource != nil && source.step == s.prefetchSource.step {
			source.allPrefetchTargets = append(source.allPrefetchTargets, result)
		}
	}
	p.lookups = append(p.lookups, result)
	return result
}

func (q *Query) buildNested(p *pipeline, input operator, s *stage, depth int, outerSlots []int) operator {
	begin := &groupBegin{input: input, query: q, depth: depth, outerRow: newHeldRow(outerSlots)}
	p.operators = append(p.operators, begin)
	step := s.step.(*plan.Nested)
	return &groupEnd{
		input: q.appendOperators(p, begin, s.children), begin: begin, query: q, kind: step.Kind, stage: s, maxMatchCount: step.MaxMatchCount,
	}
}

func (q *Query) buildNestedExpansion(s *stage, step *plan.Nested) expansion {
	result := &nestedExpansion{query: q, pipeline: &pipeline{query: q}, inputRow: newHeldRow(s.inputSlots)}
	result.pipeline.root = q.buildNested(result.pipeline, &initialRow{query: q, outerRow: &result.inputRow}, s, 1, s.inputSlots)
	if !step.Memoize {
		return result
	}
	table := getStageState(q, s, func() *memoTable { return &memoTable{account: q.newAccount(s, memoryForRows)} })
	return &memoExpansion{expansion: result, query: q, table: table, inputSlots: s.inputSlots, outputSlots: s.outputSlots}
}

func (q *Query) buildAlternatives(s *stage) expansion {
	result := &alternativesExpansion{
		competition: getStageState(q, s, func() *competition { return &competition{} }),
		query:       q, stage: s, account: q.newAccount(s, memoryForRows), inputRow: newHeldRow(s.inputSlots),
	}
	for range s.branches {
		result.branches = append(result.branches, branch{rows: rowBuffer{slots: s.outputSlots}})
	}
	result.branches[0].pipeline = q.buildPipeline(&result.inputRow, s.branches[0])
	if s.step.(*plan.Alternatives).IsFallback {
		return fallbackExpansion{result}
	}
	return result
}
