package session

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/plancache"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

const maxPreparedStatementCount = 10_000

var errResultTypeChanged = sqlerror.New(pgerrcode.FeatureNotSupported, "cached plan must not change result type")

// preparedStatement is a parsed statement: empty, a query, or a utility statement.
type preparedStatement struct {
	// text is the whole query string, to which error positions refer.
	text string
	// isQuery marks a SELECT, INSERT, UPDATE or DELETE.
	isQuery bool
	// utility is the tree of any other statement, or nil for an empty one.
	utility *pg.Node
	// A query from the client is planned through cached. One inside a utility statement, such as
	// EXPLAIN or PREPARE, is planned from innerQuery, and its plan is kept while it is current.
	cached     plancache.Statement[*compiledPlan]
	innerQuery *pg.Node
	innerPlan  *cachedPlan
	// isSystemQuery marks an innerQuery on the system catalogs, which is planned for each execution.
	isSystemQuery bool

	declaredTypes []types.Type
	// isDescribed reports that the client may rely on parameterTypes and columns. They were derived
	// from describedPlan, if that is not nil.
	isDescribed    bool
	describedPlan  *cachedPlan
	parameterTypes []types.Type
	// columns is nil if the statement returns no rows.
	columns []planner.ResultColumn
}

// initialize sets p to statement, which is part of text.
func (p *preparedStatement) initialize(text string, statement plancache.Statement[*compiledPlan]) (err error) {
	*p = preparedStatement{text: text, cached: statement, isQuery: statement.IsPlannable()}
	if p.isQuery {
		return nil
	}
	p.utility, err = statement.GetNode()
	if err == nil {
		p.innerQuery = getInnerQuery(p.utility)
	}
	return err
}

// statementSet has the prepared statements of a session, and plans statements under its transaction's catalog.
type statementSet struct {
	*components
	// byName has the unnamed statement under the empty name.
	byName map[string]*preparedStatement
}

func (s *statementSet) initialize(owner *components) {
	s.components = owner
	s.byName = map[string]*preparedStatement{}
}

func (s *statementSet) remove(name string) { delete(s.byName, name) }

func (s *statementSet) removeAll() { clear(s.byName) }

func (s *statementSet) add(name string, prepared *preparedStatement) error {
	if err := s.checkNotFailed(prepared); err != nil {
		return err
	}
	if err := s.describe(prepared); err != nil {
		return err
	}
	if s.byName[name] != nil {
		return sqlerror.Newf(pgerrcode.DuplicatePreparedStatement, `prepared statement "%s" already exists`, name)
	}
	if len(s.byName) >= maxPreparedStatementCount {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "a session can have at most %d prepared statements", maxPreparedStatementCount)
	}
	s.byName[name] = prepared
	return nil
}

func (s *statementSet) checkNotFailed(prepared *preparedStatement) error {
	if s.transaction.GetStatus() == transaction.StatusFailed && (prepared.isQuery || prepared.utility != nil && !isAllowedInFailedBlock(prepared.utility)) {
		return errTransactionFailed
	}
	return nil
}

func (s *statementSet) describe(prepared *preparedStatement) (err error) {
	prepared.parameterTypes = prepared.declaredTypes
	if prepared.isQuery || prepared.innerQuery != nil {
		plan, err := s.getPlan(prepared)
		if err != nil {
			return err
		}
		prepared.describedPlan, prepared.parameterTypes = plan, plan.ParameterTypes
		prepared.columns = getResultColumns(plan.Statement)
	}
	if !prepared.isQuery {
		prepared.columns, err = s.describeUtility(prepared.utility)
	}
	prepared.isDescribed = true
	return err
}

// getResultColumns returns nil only for a statement without rows: a SELECT may have zero columns.
func getResultColumns(statement *planner.Statement) []planner.ResultColumn {
	switch {
	case len(statement.Columns) > 0:
		return statement.Columns
	case statement.Kind == planner.Select:
		return []planner.ResultColumn{}
	}
	return nil
}

// getPlan returns the plan of the statement's query under the transaction's catalog.
func (s *statementSet) getPlan(prepared *preparedStatement) (plan *cachedPlan, err error) {
	schema, err := s.transaction.GetCatalog(s.getContext())
	if err != nil {
		return nil, err
	}
	switch {
	case prepared.isSystemQuery:
		plan, err = s.planSystemQuery(prepared, schema)
	case prepared.innerQuery == nil:
		plan, err = prepared.cached.GetPlan(schema, prepared.declaredTypes)
	default:
		plan, err = s.getInnerPlan(prepared, schema)
	}
	if err != nil && !prepared.isSystemQuery {
		if node := findSystemQuery(prepared); node != nil {
			prepared.innerQuery, prepared.isSystemQuery = node, true
			return s.getPlan(prepared)
		}
	}
	if err != nil || !prepared.isDescribed || plan == prepared.describedPlan {
		return plan, err
	}
	if !slices.Equal(plan.ParameterTypes, prepared.parameterTypes) || prepared.isQuery && !haveSameTypes(plan.Columns, prepared.columns) {
		return nil, errResultTypeChanged
	}
	prepared.describedPlan = plan
	return plan, nil
}

func haveSameTypes(left, right []planner.ResultColumn) bool {
	return slices.EqualFunc(left, right, func(a, b planner.ResultColumn) bool { return a.Type == b.Type && a.Name == b.Name })
}

func (s *statementSet) getInnerPlan(p *preparedStatement, schema *catalog.Catalog) (plan *cachedPlan, err error) {
	if p.innerPlan == nil || !p.innerPlan.IsCurrent(schema) {
		p.innerPlan, err = s.buildPlan(schema, p.innerQuery, p.declaredTypes)
	}
	return p.innerPlan, err
}

// buildPlan plans a query without caching the plan.
func (s *statementSet) buildPlan(schema *catalog.Catalog, query *pg.Node, parameterTypes []types.Type) (*cachedPlan, error) {
	if !parser.IsPlannable(query) {
		return nil, newUnsupportedStatementError(query)
	}
	return s.engine.plans.BuildPlan(schema, query, planner.Options{ParameterTypes: parameterTypes})
}

func (s *statementSet) find(name []byte) (*preparedStatement, error) {
	if prepared := s.byName[string(name)]; prepared != nil {
		return prepared, nil
	}
	return nil, sqlerror.Newf(pgerrcode.InvalidSQLStatementName, `prepared statement "%s" does not exist`, string(name))
}
