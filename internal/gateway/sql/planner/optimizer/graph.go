package optimizer

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/span"
)

// relationSet has one bit for each node of a joinGraph.
type relationSet uint64

const (
	maxRelationCount = 63
	// afterJoins is the dependency of an aggregate result or a volatile value, which no set of
	// relations determines.
	afterJoins relationSet = 1 << maxRelationCount
)

func (s relationSet) contains(other relationSet) bool { return other&^s == 0 }

// joinGraph is a query analyzed for the join search.
type joinGraph struct {
	*optimizer
	query *logical.Query
	usage usage
	// needsDistinct reports that the query has DistinctKeys in which its rows may be equal.
	needsDistinct bool
	// demand is the number of rows that the LIMIT and OFFSET consume.
	demand float64
	nodes  []*joinNode
	all    relationSet
	// delayed lists the relations that keep the number of rows, so they are not part of the search.
	delayed []*joinNode
	// dependencies has the nodes that a slot depends on. A slot of an enclosing query is absent.
	dependencies map[int]relationSet
	conditions   []condition
	classes      []*equivalenceClass
	classOf      map[int]*equivalenceClass
	// constantSlots has the slots that a condition limits to one value.
	constantSlots logical.SlotSet
	// outerSlots and failingSlots are computed on first use, by getSlotDependencies and readsFailingSlot.
	outerSlots, failingSlots *logical.SlotSet
	// valuesOfColumn has the skip scans, by the slots of their columns.
	valuesOfColumn map[int]*columnValues
}

// joinNode is a relation of a joinGraph.
type joinNode struct {
	*logical.Relation
	bit             relationSet
	inputs, outputs logical.SlotSet
	// required has the nodes that must be joined before this one.
	required relationSet
	// readsVolatileSlot reports that inputs has a slot that is computed anew for each input row.
	readsVolatileSlot bool
	// startsEachExecution reports an inner join with IsRepeated that only other such joins precede.
	startsEachExecution bool
	// neighbors has the nodes whose presence changes the conditions on this one.
	neighbors relationSet
	choices   map[choiceKey][]*joinChoice
}

type condition struct {
	expression expr.Expr
	relations  relationSet
}

// equivalenceClass is a set of columns that the conditions make equal. It replaces those conditions.
type equivalenceClass struct {
	members []*expr.Column
	// value is an expression that depends on no node and equals the members, or nil.
	value expr.Expr
}

func (o *optimizer) newJoinGraph(query *logical.Query, usage usage) (*joinGraph, error) {
	g := &joinGraph{
		optimizer: o, query: query, usage: usage, demand: o.estimateDemand(query),
		dependencies: map[int]relationSet{}, classOf: map[int]*equivalenceClass{}, valuesOfColumn: map[int]*columnValues{},
	}
	for _, relation := range query.Relations {
		node := &joinNode{Relation: relation}
		node.inputs, node.outputs = relation.GetSlots()
		if isExpressionSubquery(relation) || relation.Join == plan.Left && !relation.IsCosted && hasAtMostOneRow(relation.Query) && !relation.IsVolatile() {
			g.delayed = append(g.delayed, node)
			continue
		}
		if len(g.nodes) == maxRelationCount {
			return nil, sqlerror.Newf(pgerrcode.StatementTooComplex, "a query can join at most %d relations", maxRelationCount)
		}
		node.bit = 1 << len(g.nodes)
		g.all |= node.bit
		g.nodes = append(g.nodes, node)
		for slot := range node.outputs.All() {
			g.dependencies[slot] = node.bit
		}
	}
	g.needsDistinct = len(query.DistinctKeys) > 0 && !hasDistinctRows(query)
	g.resolveDependencies()
	for _, expression := range query.Conditions {
		g.addCondition(expression)
	}
	g.findNeighbors()
	return g, nil
}

// resolveDependencies computes the dependencies of the computed slots, which may refer to each other.
func (g *joinGraph) resolveDependencies() {
	for _, call := range g.query.Aggregates {
		g.dependencies[call.Slot] = afterJoins
	}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		update := func(slot int, relations relationSet, isVolatile bool) {
			if isVolatile {
				relations |= afterJoins
			}
			hasChanged = hasChanged || g.dependencies[slot] != relations
			g.dependencies[slot] = relations
		}
		for _, definition := range g.query.Definitions {
			update(definition.Slot, g.getDependencies(logical.GetInputSlots(definition.Value)), logical.IsVolatile(definition.Value))
		}
		for _, node := range g.delayed {
			node.required = g.getDependencies(node.inputs)
			// A subquery in a condition belongs to the relations that it reads, and any other to the rows of all joins.
			isVolatile := isVolatilePerRow(node.Relation) && !slices.Contains(g.query.GetJoins(nil).Relations, node.Relation)
			for slot := range node.outputs.All() {
				update(slot, node.required, isVolatile)
			}
		}
	}
	for _, node := range g.nodes {
		node.required = g.getDependencies(node.inputs)
	}
	g.postponeVolatileReaders()
	g.requireEndlessNodeFirst()
	g.orderRepeatedNodes()
	g.postponeVolatileJoins()
}

// getSlotDependencies returns afterJoins for a slot that belongs neither to the query nor to an enclosing one, such
// as a slot that a rewrite has added to a subquery.
func (g *joinGraph) getSlotDependencies(slot int) relationSet {
	if relations, isOwn := g.dependencies[slot]; isOwn {
		return relations
	}
	if g.outerSlots == nil {
		inputs, _ := (&logical.Relation{Query: g.query}).GetSlots()
		g.outerSlots = &inputs
	}
	if g.outerSlots.Has(slot) {
		return 0
	}
	return afterJoins
}

func (g *joinGraph) getDependencies(slots logical.SlotSet) relationSet {
	var relations relationSet
	for slot := range slots.All() {
		relations |= g.dependencies[slot]
	}
	return relations
}

// getExpressionDependencies includes afterJoins for a volatile expression.
func (g *joinGraph) getExpressionDependencies(expression expr.Expr) relationSet {
	relations := g.getDependencies(logical.GetInputSlots(expression))
	if logical.IsVolatile(expression) {
		relations |= afterJoins
	}
	return relations
}

func (g *joinGraph) addCondition(expression expr.Expr) {
	if comparison, ok := expression.(*expr.Comparison); ok && comparison.Operator == expr.Equal &&
		haveSameEquality(comparison.Left.Type(), comparison.Right.Type()) &&
		(g.addEquivalence(comparison.Left, comparison.Right) || g.addEquivalence(comparison.Right, comparison.Left)) {
		return
	}
	relations := g.getExpressionDependencies(expression)
	if relations&afterJoins != 0 {
		relations = g.all
	}
	g.conditions = append(g.conditions, condition{expression, relations})
	for _, node := range g.nodes {
		if node.Table == nil || relations != node.bit {
			continue
		}
		predicate := g.analyzeConditions(node, []expr.Expr{expression})[0]
		if position, _, ok := predicate.GetFixedColumn(); ok {
			g.constantSlots.Add(node.Table.FirstSlot + position)
		}
	}
}

// haveSameEquality reports whether equality between two types is exact, and so transitive.
func haveSameEquality(left, right types.Type) bool {
	return left.Base() == right.Base() || left.IsInteger() && right.IsInteger() || left.IsText() && right.IsText()
}

// findMember returns expression as a column that can join an equivalence class.
func (g *joinGraph) findMember(expression expr.Expr) (*expr.Column, bool) {
	column, ok := expression.(*expr.Column)
	return column, ok && slices.ContainsFunc(g.nodes, func(node *joinNode) bool {
		return node.Join == plan.Inner && node.outputs.Has(column.Slot)
	})
}

// addEquivalence records left = right if left is a member, and right is another or a value.
func (g *joinGraph) addEquivalence(left, right expr.Expr) bool {
	member, ok := g.findMember(left)
	if !ok {
		return false
	}
	other, isMember := g.findMember(right)
	if isMember && other.Slot == member.Slot || !isMember && g.getExpressionDependencies(right) != 0 {
		return false
	}
	class := g.ensureClass(member)
	if !isMember {
		g.setValue(class, right)
		return true
	}
	if merged := g.ensureClass(other); merged != class {
		class.members = append(class.members, merged.members...)
		for _, column := range merged.members {
			g.classOf[column.Slot] = class
		}
		g.classes = slices.DeleteFunc(g.classes, func(c *equivalenceClass) bool { return c == merged })
		if merged.value != nil {
			g.setValue(class, merged.value)
		}
	}
	return true
}

func (g *joinGraph) ensureClass(member *expr.Column) *equivalenceClass {
	class := g.classOf[member.Slot]
	if class == nil {
		class = &equivalenceClass{members: []*expr.Column{member}}
		g.classOf[member.Slot], g.classes = class, append(g.classes, class)
	}
	return class
}

// setValue compares a second value with the first once, before any relation is read.
func (g *joinGraph) setValue(class *equivalenceClass, value expr.Expr) {
	if class.value == nil {
		class.value = value
		return
	}
	g.conditions = append(g.conditions, condition{expression: newEquality(class.value, value)})
}

func newEquality(left, right expr.Expr) expr.Expr {
	return requireBuilt(expr.NewComparison(expr.Equal, left, right))
}

func (g *joinGraph) findNeighbors() {
	var edges []relationSet
	for _, condition := range g.conditions {
		edges = append(edges, condition.relations)
	}
	for _, class := range g.classes {
		var relations relationSet
		for _, member := range class.members {
			relations |= g.dependencies[member.Slot]
		}
		if class.value == nil {
			edges = append(edges, relations)
		}
	}
	for _, node := range g.nodes {
		for _, edge := range edges {
			if edge&node.bit != 0 {
				node.neighbors |= edge
			}
		}
	}
}

// listInitialConditions returns the conditions that depend on no relation.
func (g *joinGraph) listInitialConditions() []expr.Expr {
	var result []expr.Expr
	for _, condition := range g.conditions {
		if condition.relations == 0 {
			result = append(result, condition.expression)
		}
	}
	return result
}

// listConditions returns the conditions to apply when node is joined to the nodes of joined.
func (g *joinGraph) listConditions(node *joinNode, joined relationSet) []expr.Expr {
	var result []expr.Expr
	for _, class := range g.classes {
		source := class.value
		for _, member := range class.members {
			if source == nil && joined&g.dependencies[member.Slot] != 0 {
				source = member
			}
		}
		for _, member := range class.members {
			switch {
			case g.dependencies[member.Slot] != node.bit:
			case source == nil:
				source = member
			default:
				result = append(result, newEquality(member, source))
			}
		}
	}
	for _, condition := range g.conditions {
		if condition.relations&node.bit != 0 && (joined | node.bit).contains(condition.relations) {
			result = append(result, condition.expression)
		}
	}
	return result
}

// isKnownBefore reports whether expression can be evaluated before node is read.
func (g *joinGraph) isKnownBefore(node *joinNode, expression expr.Expr) bool {
	return g.getExpressionDependencies(expression)&(node.bit|afterJoins) == 0
}

func (g *joinGraph) analyzeConditions(node *joinNode, conditions []expr.Expr) []span.Predicate {
	isKnown := func(expression expr.Expr) bool { return g.isKnownBefore(node, expression) }
	return span.Analyzer{Table: node.Table, IsKnown: isKnown, MayHavePrefix: g.mayHavePrefix, EstimateLength: g.estimateLength}.Analyze(conditions)
}

func (g *joinGraph) analyzeImplied(node *joinNode, conditions ...expr.Expr) []span.Predicate {
	predicates := g.analyzeConditions(node, conditions)
	for i := range predicates {
		predicates[i].IsImplied = true
	}
	return predicates
}

// findEquivalent returns a column of node that the conditions make equal to slot, or nil.
func (g *joinGraph) findEquivalent(slot int, node *joinNode) *expr.Column {
	if class := g.classOf[slot]; class != nil {
		for _, member := range class.members {
			if node.outputs.Has(member.Slot) {
				return member
			}
		}
	}
	return nil
}
