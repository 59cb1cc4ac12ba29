package planner

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// A statement with writes in its WITH clause has a plan for each such part. The parts run one after another at one snapshot, and
// none sees the writes of another. Later ones read the stored rows of earlier ones.

// Part is a WITH query that has a plan of its own. It shares the parameters and the accesses of its statement.
type Part struct {
	*Statement
	Name string
	// IsRead reports that another plan reads its rows.
	IsRead bool
}

// boundPart is the primary statement or one of its parts, before the optimizer has run.
type boundPart struct {
	*Part
	query  *logical.Query
	output []int
	// targets is the select list or the RETURNING list.
	targets []target
	// inputs has the parts whose rows it reads.
	inputs []*boundPart
}

// partState is the state of a binder whose statement has writes in its WITH clause.
type partState struct {
	// byQuery has the WITH queries that are parts or, with nil, may yet become one.
	byQuery map[*pg.CommonTableExpr]*boundPart
	// bound is in the order of the WITH clause.
	bound []*boundPart
	// isUsed marks the WITH queries that a part has bound.
	isUsed map[*pg.CommonTableExpr]bool
	// current and outer are the WITH query that is being bound and its enclosing scope, or nil for the primary statement.
	current *pg.CommonTableExpr
	outer   *scope
	// inputs and targets become those of the boundPart.
	inputs  []*boundPart
	targets []target
}

func isWrite(element *pg.Node) bool {
	return element.GetCommonTableExpr().Ctequery.GetSelectStmt() == nil
}

// bindParts binds the writes in the WITH clause of node, and the queries there whose uses could otherwise get different rows.
func (b *binder) bindParts(node *pg.Node) error {
	with := cmp.Or(node.GetSelectStmt().GetWithClause(), node.GetInsertStmt().GetWithClause(), node.GetUpdateStmt().GetWithClause(), node.GetDeleteStmt().GetWithClause())
	if !slices.ContainsFunc(with.GetCtes(), isWrite) {
		return nil
	}
	state := &b.parts
	state.byQuery, state.isUsed = map[*pg.CommonTableExpr]*boundPart{}, map[*pg.CommonTableExpr]bool{}
	useCounts := countRelationNames(node)
	for _, element := range with.Ctes {
		if query := element.GetCommonTableExpr(); isWrite(element) || useCounts[query.Ctename]-countRelationNames(query.Ctequery)[query.Ctename] > 1 {
			state.byQuery[query] = nil
		}
	}
	defer func() { state.current, state.outer = nil, nil }()
	for index, element := range with.Ctes {
		state.current = element.GetCommonTableExpr()
		if _, isCandidate := state.byQuery[state.current]; !isCandidate {
			continue
		}
		// No two plans share a bound query, since the optimizer changes it.
		s, err := b.newStatementScope(nil, with)
		if err != nil {
			return err
		}
		definition := state.current.Ctequery
		if state.outer = s.commonTables[index].outer; !isWrite(element) {
			delete(state.byQuery, state.current)
			definition, state.outer = newTableQuery(state.current.Ctename), s
		}
		part, err := b.bindPart(definition)
		if err != nil {
			return err
		}
		if isWrite(element) || len(part.Locks) > 0 || !part.query.IsDeterministic() || part.query.ContainsQuery(readsSharedQuery) {
			state.byQuery[state.current], state.bound = part, append(state.bound, part)
		}
	}
	return nil
}

func readsSharedQuery(query *logical.Query) bool {
	return slices.ContainsFunc(query.Relations, func(relation *logical.Relation) bool { return relation.Shared != nil })
}

// countRelationNames counts the FROM items of each unqualified name.
func countRelationNames(root *pg.Node) map[string]int {
	counts := map[string]int{}
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		if name := node.GetRangeVar(); name != nil && name.Schemaname == "" {
			counts[name.Relname]++
		}
		return true
	})
	return counts
}

// newTableQuery returns the tree of TABLE name.
func newTableQuery(name string) *pg.Node {
	star := pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode([]*pg.Node{pg.MakeAStarNode()}, noLocation), noLocation)
	query := &pg.SelectStmt{TargetList: []*pg.Node{star}, FromClause: []*pg.Node{pg.MakeSimpleRangeVarNode(name, noLocation)}, Op: pg.SetOperation_SETOP_NONE}
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}
}

// bindPart binds b.parts.current or, if that is nil, the primary statement.
func (b *binder) bindPart(node *pg.Node) (*boundPart, error) {
	statement := &Statement{}
	b.output, b.locks, b.defaults, b.parts.inputs = nil, nil, nil, nil
	query, err := b.bindStatement(node, statement)
	for _, lock := range b.locks {
		err = cmp.Or(err, lock.Table.CheckNotMaterialized("lock rows in"))
	}
	if err != nil {
		return nil, err
	}
	if statement.Locks = b.locks; statement.Mutation != nil {
		b.accesses = append(b.accesses, listWriteAccesses(node, statement)...)
	}
	return &boundPart{&Part{Statement: statement, Name: b.parts.current.GetCtename()}, query, b.output, b.parts.targets, b.parts.inputs}, nil
}

// bindPartUse returns a scan of the rows of a WITH query, or nil if that is not a part.
func (b *binder) bindPartUse(common *commonTable) (*boundSelect, error) {
	part, isPart := b.parts.byQuery[common.node]
	switch location := common.node.Location; {
	case !isPart:
		return nil, nil
	case common.node == b.parts.current:
		return nil, newError(location, pgerrcode.InvalidRecursion, `recursive query "%s" must not contain data-modifying statements`, common.name)
	case part == nil:
		return nil, newUnsupportedError(location, "a forward reference in a WITH clause that changes rows")
	case part.Mutation != nil && len(part.Columns) == 0:
		return nil, newError(location, pgerrcode.FeatureNotSupported, `WITH query "%s" does not have a RETURNING clause`, common.name)
	}
	part.IsRead, b.parts.inputs = true, append(b.parts.inputs, part)
	use := &boundSelect{scope: newScope(common.outer), targets: b.copyTargets(common.name, part.targets)}
	use.query.Relations = []*logical.Relation{newPartRelation(part.Part, listTargetSlots(use.targets))}
	return use, nil
}

// orderParts sets the Parts of primary. As in PostgreSQL, the writes that it does not read follow it, the last one first.
func (b *binder) orderParts(primary *boundPart) error {
	var ordered []*Part
	var addPart func(part *boundPart)
	addPart = func(part *boundPart) {
		if slices.Contains(ordered, part.Part) {
			return
		}
		for _, input := range part.inputs {
			addPart(input)
		}
		ordered = append(ordered, part.Part)
	}
	addPart(primary)
	for _, part := range slices.Backward(b.parts.bound) {
		if part.Mutation != nil {
			addPart(part)
		}
	}
	primary.Parts = ordered
	for index, later := range ordered {
		for _, earlier := range ordered[:index] {
			if err := markOverlap(earlier.Statement, later.Statement); err != nil {
				return err
			}
		}
	}
	return nil
}

// markOverlap lets later know of the rows that earlier has changed, if it may meet them.
func markOverlap(earlier, later *Statement) error {
	if earlier.Mutation == nil {
		return nil
	}
	isTarget := func(table *catalog.Table) bool { return table.ID == earlier.Mutation.Table.ID }
	changesRows := earlier.Mutation.OldOffset != NoOffset
	if changesRows && slices.ContainsFunc(later.Locks, func(lock RowLock) bool { return isTarget(lock.Table) }) {
		return newUnsupportedError(noLocation, "a locking clause on a table whose rows another part of the statement has changed")
	}
	if mutation := later.Mutation; mutation != nil && isTarget(mutation.Table) && (mutation.OnConflict != nil || changesRows && later.Kind != Insert) {
		earlier.Mutation.PrecedesOverlap, mutation.FollowsOverlap = true, true
	}
	return nil
}
