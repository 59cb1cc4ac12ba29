package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// normalizeShared normalizes the source of scan on its first use.
func (o *optimizer) normalizeShared(scan *logical.SharedScan) {
	source := scan.Source
	if slices.Contains(o.sharedQueries, source) {
		return
	}
	o.sharedQueries = append(o.sharedQueries, source)
	o.adoptRootQuery(source.Query, source.ListResultSlots())
}

// chooseSharedScan leaves out the cost of the source, which every plan pays.
func (g *joinGraph) chooseSharedScan(node *joinNode, conditions []expr.Expr) (*joinChoice, error) {
	// In a source that runs for each iteration or input, an uncorrelated subquery must keep its rows.
	shared := node.Shared.Source
	isRepeated := (shared.Iteration != nil || !shared.Inputs.IsEmpty()) && shared.Query.ContainsQuery(isUncorrelatedSample)
	source, err := g.planQuery(shared.Query, usage{executionCount: 1, isRepeated: isRepeated})
	if err != nil {
		return nil, err
	}
	choice := &joinChoice{node: node, child: source, filters: conditions}
	choice.total, choice.isLongList = source.rowCount*rowCost, node.inputs.IsEmpty() && source.rowCount > maxSmallRowCount
	choice.rowCount = max(source.rowCount*g.estimateSelectivity(conditions, node.outputs), 1)
	return choice, nil
}

func (p *pipeline) emitSharedScan(choice *joinChoice) {
	scan := choice.node.Shared
	source := p.sharedQueries[scan.Source]
	if source == nil {
		source = &plan.SharedQuery{Name: scan.Source.Name, Inputs: p.slots.ListColumns(scan.Source.Inputs), Outputs: scan.Source.Outputs, Execution: scan.Source.Execution}
		p.sharedQueries[scan.Source] = source
		inner := p.newRootPipeline()
		inner.isRepeated = choice.child.graph.usage.isRepeated
		inner.emitQuery(choice.child)
		var live logical.SlotSet
		live.Add(scan.Source.ListResultSlots()...)
		source.Steps, p.err = p.pruneSteps(inner.finish(), &live)
		p.pushAggregations(source.Steps)
		if scan.Source.Iteration != nil {
			iteration := *scan.Source.Iteration
			iteration.Steps = source.Steps
			source.Steps = []plan.Step{&iteration}
		}
	}
	p.add(&plan.SharedScan{Source: source, Slots: scan.Slots})
}

// requireEndlessNodeFirst starts the join order with an endless relation. Later, it would never end for the first input row.
// Only uncorrelated existence tests precede it, since they can end the query.
func (g *joinGraph) requireEndlessNodeFirst() {
	index := slices.IndexFunc(g.nodes, func(node *joinNode) bool { return node.required == 0 && node.UnionOutputs == nil && node.IsEndless() })
	for i, node := range g.nodes {
		switch {
		case index < 0 || i == index || node.IsDriver:
		case node.required == 0 && (node.Join == plan.Semi || node.Join == plan.Anti) && !node.IsVolatile():
			g.nodes[index].required |= node.bit
		default:
			node.required |= g.nodes[index].bit
		}
	}
}
