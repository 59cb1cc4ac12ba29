package plancache

import (
	"cmp"
	"slices"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/optimizer"
)

// maxSpecializationCount bounds the plans that one statement keeps for different classes of its values.
const maxSpecializationCount = 64

// specialization is the plan for the executions in which each of its Probes gives its Class.
type specialization[C comparable] struct {
	plan *Plan[C]
	// lastUse is the generation of the newest specializationSet in which an execution found it.
	lastUse atomic.Int64
}

// specializationSet is immutable.
type specializationSet[C comparable] struct {
	generation int64
	members    []*specialization[C]
	root       decisionNode[C]
}

// decisionNode is a node of the tree that leads an execution to its plan. The classes so far determine which
// probe the optimizer runs next, so plans that agree in them share a path, and a lookup runs each probe once.
type decisionNode[C comparable] struct {
	// A leaf has member, and any other node a probe and children.
	member   *specialization[C]
	probe    *optimizer.Probe
	children []*decisionNode[C]
	// class is the outcome of the parent's probe that leads here.
	class optimizer.ValueClass
}

func (n *decisionNode[C]) findChild(class optimizer.ValueClass) *decisionNode[C] {
	for _, child := range n.children {
		if child.class == class {
			return child
		}
	}
	return nil
}

// insert adds member below n, and reports false if its probes contradict those of the tree.
func (n *decisionNode[C]) insert(member *specialization[C]) bool {
	for i := range member.plan.Probes {
		probe := &member.plan.Probes[i]
		if n.member != nil || n.probe != nil && !n.probe.IsEqual(*probe) {
			return false
		}
		n.probe = probe
		if n.findChild(probe.Class) == nil {
			n.children = append(n.children, &decisionNode[C]{class: probe.Class})
		}
		n = n.findChild(probe.Class)
	}
	if n.member != nil || n.probe != nil {
		return false
	}
	n.member = member
	return true
}

// Specialize returns the plan for the execution in ctx, whose parameters include the literals. It has the
// same parameters and result columns as p.
func (p *Plan[C]) Specialize(ctx *expr.Context, memory expr.Memory) (*Plan[C], error) {
	if p.buildWithValues == nil {
		return p, nil
	}
	known := p.specializations.Load()
	node := &known.root
	for node != nil && node.probe != nil {
		node = node.findChild(node.probe.Classify(ctx))
	}
	if node != nil && node.member != nil {
		if node.member.lastUse.Load() != known.generation {
			node.member.lastUse.Store(known.generation)
		}
		return node.member.plan, nil
	}
	planCounter.Inc()
	plan, err := p.buildWithValues(ctx, memory)
	if err != nil {
		return nil, err
	}
	added := &specialization[C]{plan: plan}
	// If another session came first, a later execution adds the plan.
	if p.specializations.CompareAndSwap(known, known.withMember(added)) && p.owner != nil {
		p.owner.updateCharge()
	}
	return plan, nil
}

// withMember returns the next generation of s, with added and, if it is full, without the least recently used member.
func (s *specializationSet[C]) withMember(added *specialization[C]) *specializationSet[C] {
	next := &specializationSet[C]{generation: s.generation + 1}
	added.lastUse.Store(s.generation)
	var evicted *specialization[C]
	if len(s.members) == maxSpecializationCount {
		evicted = slices.MinFunc(s.members, func(a, b *specialization[C]) int { return cmp.Compare(a.lastUse.Load(), b.lastUse.Load()) })
	}
	for _, member := range append([]*specialization[C]{added}, s.members...) {
		if member != evicted && next.root.insert(member) {
			next.members = append(next.members, member)
		}
	}
	return next
}

// getTotalBytes returns the size of p and its specializations.
func (p *Plan[C]) getTotalBytes() int {
	totalBytes := p.SizeBytes + p.CatalogBytes + p.literalBytes
	if known := p.specializations.Load(); known != nil {
		for _, member := range known.members {
			totalBytes += member.plan.SizeBytes + p.literalBytes
		}
	}
	return totalBytes
}
