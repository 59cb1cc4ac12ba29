package planner

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// bindFullJoin binds the join twice: as a left join, and as the rows of its right side that have no match.
func (b *binder) bindFullJoin(s *scope, node *pg.JoinExpr) ([]*source, error) {
	derivedTables := s.derivedTables
	if derivedTables == nil {
		derivedTables = map[fullJoinInput]*reusableQuery{}
	}
	var branches []logical.Branch
	var sources []*source
	var branchLevel *level
	for _, joinType := range []pg.JoinType{pg.JoinType_JOIN_LEFT, pg.JoinType_JOIN_RIGHT} {
		branch, inner := logical.Branch{Query: &logical.Query{}}, *s
		branchLevel = &level{query: branch.Query, derivedTables: derivedTables, keySyntax: keySyntax{hasGroupingSets: s.hasGroupingSets}}
		inner.level, inner.block = branchLevel, branch.Query
		b.queryCount += queriesPerFullJoin
		var err error
		sources, err = b.bindJoin(&inner, &pg.JoinExpr{
			Jointype: joinType, IsNatural: node.IsNatural, Larg: node.Larg, Rarg: node.Rarg,
			UsingClause: node.UsingClause, JoinUsingAlias: node.JoinUsingAlias, Quals: node.Quals, Alias: node.Alias,
		})
		if err := cmp.Or(err, b.checkComplexity()); err != nil {
			return nil, err
		}
		for _, item := range sources {
			branch.Outputs = append(branch.Outputs, listValues(item.columns)...)
		}
		branches = append(branches, branch)
	}
	unmatched := branches[1].Query
	if !unmatched.IsDeterministic() || hasOwnSharedQuery(unmatched, branches[0].Query, (*logical.Query).IsVolatile) {
		return nil, newUnsupportedError(noLocation, "FULL JOIN with a volatile function, a LIMIT or an ordered aggregate outside its subqueries in FROM")
	}
	unmatched.Relations[len(unmatched.Relations)-1].Join = plan.Anti
	united, err := b.uniteSources(s, sources, branches)
	if err != nil {
		return nil, err
	}
	return united, b.recordFullJoinColumns(s.level, branchLevel, sources, united)
}

// queriesPerFullJoin is what each half counts toward maxQueryCount, since a chain of full joins doubles with each.
const queriesPerFullJoin = 16

// uniteSources adds the union of branches to s. It returns copies of sources, whose columns the branches output, that read it.
func (b *binder) uniteSources(s *scope, sources []*source, branches []logical.Branch) ([]*source, error) {
	var names []string
	for _, item := range sources {
		for _, column := range item.columns {
			names = append(names, column.name)
		}
	}
	outputIndexes, names := removeRepeatedOutputs(branches, names)
	union, columns, err := b.slots.AddUnionAll(branches, names)
	for i := 0; i < len(columns) && err == nil; i++ {
		err = b.mergeCollations(columns[i], []expr.Expr{branches[0].Outputs[i], branches[1].Outputs[i]})
	}
	if err != nil {
		return nil, err
	}
	s.block.Relations = append(s.block.Relations, &logical.Relation{Query: union})
	var united []*source
	for _, item := range sources {
		result := &source{name: item.name, schemaName: item.schemaName, needsQualifier: item.needsQualifier, isNullable: true, isFullyJoined: true}
		result.relations = item.relations
		result.systemRelationNames = item.systemRelationNames
		for _, column := range item.columns {
			result.columns = append(result.columns, target{name: column.name, value: columns[outputIndexes[0]]})
			outputIndexes = outputIndexes[1:]
		}
		s.register(result)
		united = append(united, result)
	}
	return united, nil
}

// removeRepeatedOutputs makes a column the same slot with and without its qualifier. It returns the new index of each output of the
// two branches, and the names of those that remain.
func removeRepeatedOutputs(branches []logical.Branch, names []string) (indexes []int, keptNames []string) {
	left, right := branches[0].Outputs, branches[1].Outputs
	branches[0].Outputs, branches[1].Outputs = nil, nil
	indexesBySlots := map[[2]int][]int{}
	for i, name := range names {
		index := len(keptNames)
		slots := [2]int{getFirstSlot(left[i]), getFirstSlot(right[i])}
		candidates := indexesBySlots[slots]
		if match := slices.IndexFunc(candidates, func(earlier int) bool {
			return expr.AreEqual(branches[0].Outputs[earlier], left[i]) && expr.AreEqual(branches[1].Outputs[earlier], right[i])
		}); match >= 0 {
			index = candidates[match]
		} else {
			indexesBySlots[slots] = append(candidates, index)
		}
		if indexes = append(indexes, index); index == len(keptNames) {
			keptNames = append(keptNames, name)
			branches[0].Outputs, branches[1].Outputs = append(branches[0].Outputs, left[i]), append(branches[1].Outputs, right[i])
		}
	}
	return indexes, keptNames
}

// getFirstSlot returns the lowest slot that value reads, or -1.
func getFirstSlot(value expr.Expr) int {
	for slot := range logical.GetInputSlots(value).All() {
		return slot
	}
	return -1
}

// fullJoinInput identifies a subquery or a reference to a view in FROM of a full join.
type fullJoinInput struct {
	subquery *pg.SelectStmt
	view     *pg.RangeVar
}

// bindFullJoinSubquery is bindFullJoinInput for a subquery.
func (b *binder) bindFullJoinSubquery(s, outer *scope, node *pg.SelectStmt) (*source, error) {
	return b.bindFullJoinInput(s, outer, fullJoinInput{subquery: node}, node)
}

// bindFullJoinInput binds node, the definition of input. Both halves of the join must see the same rows.
func (b *binder) bindFullJoinInput(s, outer *scope, input fullJoinInput, node *pg.SelectStmt) (*source, error) {
	if s.derivedTables[input] == nil {
		s.derivedTables[input] = &reusableQuery{name: "input of full join", definition: node, outer: outer}
	}
	use, err := b.bindUse(s.derivedTables[input])
	if err != nil {
		return nil, err
	}
	if shared := s.derivedTables[input].shared; shared != nil && needsOwnExecution(shared.Query) {
		b.volatileJoinInputs = append(b.volatileJoinInputs, shared)
	}
	s.block.Relations = append(s.block.Relations, &logical.Relation{Query: use.query})
	return &source{columns: slices.Clone(use.targets)}, nil
}
