package session

import (
	"cmp"
	"slices"
	"weak"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/plancache"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

const maxPreparedStatementCount = 10_000

// Drivers prepare a cached statement again after an error with this routine.
var errResultTypeChanged = &sqlerror.Error{
	Code: pgerrcode.FeatureNotSupported, Message: "cached plan must not change result type", Routine: "RevalidateCachedQuery",
}

var errParameterTypesChanged = sqlerror.New(pgerrcode.SerializationFailure, "a concurrent schema change has changed the types of the statement's parameters")

// preparedStatement is a parsed statement: empty, a query, or a utility statement.
type preparedStatement struct {
	// text is the whole query string, to which error positions refer.
	text string
	// isQuery marks a SELECT, INSERT, UPDATE or DELETE.
	isQuery bool
	// skipsAuthorization marks a statement that enforces a foreign key, whoever the user is.
	skipsAuthorization bool
	// utility is the tree of any other statement, or nil for an empty one.
	utility *pg.Node
	// A query from the client is planned through cached. One inside a utility statement, such as
	// EXPLAIN, is planned from innerQuery. A session keeps no plan alive, so idle ones hold only text.
	cached     plancache.Statement[*compiledPlan]
	innerQuery *pg.Node
	innerPlan  weak.Pointer[cachedPlan]
	// sizeBytes is what the statement holds once it is in a statementSet.
	sizeBytes int

	declaredTypes []types.Type
	// variableNames and hasVariableCollationC are the planner.Options for innerQuery.
	variableNames         [][]string
	hasVariableCollationC []bool
	// isDescribed reports that the client may rely on parameterTypes and columns. They were derived
	// from the plan with describedPlanID, if that is not 0, and so were isWriting and isMutation.
	isDescribed     bool
	describedPlanID uint64
	isWriting       bool
	isMutation      bool
	parameterTypes  []types.Type
	// parameterTypes were inferred by the transaction with transactionNumber, whose CountTypeChanges was typeChangeCount.
	transactionNumber, typeChangeCount uint64
	// hasHiddenTypes reports that the client has not seen them.
	hasHiddenTypes bool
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

// dropCachedParts leaves the tree and the plans of a query to the plan cache, and returns the size of the rest.
func (p *preparedStatement) dropCachedParts() (sizeBytes int) {
	const statementBytes, columnBytes, parameterBytes = 384, 64, 16
	sizeBytes = statementBytes + columnBytes*len(p.columns) + parameterBytes*len(p.parameterTypes)
	if p.utility != nil {
		sizeBytes += p.cached.GetTreeBytes()
	}
	if p.utility != nil || p.isQuery {
		sizeBytes += p.cached.Weaken()
	}
	return sizeBytes
}

// statementSet has the prepared statements of a session, and plans statements under its transaction's catalog.
type statementSet struct {
	*components
	// byName has the unnamed statement under the empty name.
	byName    map[string]*preparedStatement
	sizeBytes int
}

func (s *statementSet) initialize(owner *components) {
	s.components = owner
	s.byName = map[string]*preparedStatement{}
}

func (s *statementSet) remove(name string) {
	if prepared := s.byName[name]; prepared != nil {
		s.sizeBytes -= prepared.sizeBytes
		delete(s.byName, name)
	}
}

func (s *statementSet) removeAll() { s.byName, s.sizeBytes = map[string]*preparedStatement{}, 0 }

func (s *statementSet) add(name string, prepared *preparedStatement) error {
	if err := cmp.Or(s.checkNotFailed(prepared), s.checkDumpClient(prepared.text)); err != nil {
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
	prepared.sizeBytes = len(name) + prepared.dropCachedParts()
	if err := s.reserveState(prepared.sizeBytes); err != nil {
		return err
	}
	s.byName[name] = prepared
	s.sizeBytes += prepared.sizeBytes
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
		memory := s.newPlanMemory()
		defer memory.release()
		plan, err := s.getPlanAfterLocks(prepared, &memory, s.waitForSchemaChange)
		if err != nil {
			return err
		}
		prepared.describedPlanID, prepared.isWriting, prepared.isMutation = plan.Compiled.id, isWriting(plan), changesRows(plan)
		prepared.parameterTypes = plan.ParameterTypes
		if len(plan.ParameterTypes) > 0 {
			prepared.transactionNumber, prepared.typeChangeCount = s.transaction.GetNumber(), s.transaction.CountTypeChanges()
		}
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

// getPlanAfterLocks plans the statement until waitForLock reports false. A table lock may bring a new catalog.
func (s *statementSet) getPlanAfterLocks(prepared *preparedStatement, memory expr.Memory, waitForLock func(*cachedPlan) (bool, error)) (plan *cachedPlan, err error) {
	for hasWaited := true; hasWaited && err == nil; {
		plan, err = s.getPlan(prepared, memory)
		if err == nil {
			hasWaited, err = waitForLock(plan)
		}
	}
	return plan, err
}

// getPlan returns the plan of the statement's query under the transaction's catalog.
func (s *statementSet) getPlan(prepared *preparedStatement, memory expr.Memory) (plan *cachedPlan, err error) {
	schema, err := s.transaction.GetCatalog(s.getContext())
	if err == nil {
		err = prepared.resolveDeclaredTypes(schema)
	}
	if err != nil {
		return nil, err
	}
	if prepared.innerQuery == nil {
		plan, err = prepared.cached.GetPlan(schema, prepared.declaredTypes, memory)
	} else {
		plan, err = s.getInnerPlan(prepared, schema, memory)
	}
	if err == nil && !prepared.skipsAuthorization {
		err = s.authorize(schema, plan.Accesses...)
	}
	if err != nil || !prepared.isDescribed || plan.Compiled.id == prepared.describedPlanID {
		return plan, err
	}
	keepsParameterTypes := slices.EqualFunc(plan.ParameterTypes, prepared.parameterTypes, types.Type.IsVersionOf)
	// PostgreSQL would have kept another transaction from changing them until this one ends. A value of the old type would
	// miss both the USING expression and the input function of the new type.
	if !keepsParameterTypes && prepared.transactionNumber == s.transaction.GetNumber() && prepared.typeChangeCount != s.transaction.CountTypeChanges() {
		if !prepared.hasHiddenTypes {
			return nil, errParameterTypesChanged
		}
		keepsParameterTypes = true
	}
	if !keepsParameterTypes && !slices.Equal(prepared.declaredTypes, prepared.parameterTypes) {
		// The client goes on sending the types that were inferred at first, as in PostgreSQL.
		prepared.declaredTypes = prepared.parameterTypes
		prepared.innerPlan = weak.Pointer[cachedPlan]{}
		return s.getPlan(prepared, memory)
	}
	if !keepsParameterTypes || prepared.isQuery && !haveSameTypes(plan.Columns, prepared.columns) {
		return nil, errResultTypeChanged
	}
	prepared.describedPlanID, prepared.parameterTypes = plan.Compiled.id, plan.ParameterTypes
	return plan, nil
}

func haveSameTypes(left, right []planner.ResultColumn) bool {
	return slices.EqualFunc(left, right, func(a, b planner.ResultColumn) bool { return a.Type.IsVersionOf(b.Type) && a.Name == b.Name })
}

func (s *statementSet) getInnerPlan(p *preparedStatement, schema *catalog.Catalog, memory expr.Memory) (*cachedPlan, error) {
	if plan := p.innerPlan.Value(); plan != nil && plan.IsCurrent(schema) {
		return plan, nil
	}
	query := p.innerQuery
	// REFRESH is its own query.
	if !parser.IsPlannable(query) && query != p.utility {
		return nil, newUnsupportedStatementError(query)
	}
	options := planner.Options{ParameterTypes: p.declaredTypes, VariableNames: p.variableNames, HasVariableCollationC: p.hasVariableCollationC, Memory: memory}
	options.IsDumpedView = p.utility.GetCreateTableAsStmt().GetObjtype() == pg.ObjectType_OBJECT_MATVIEW && s.isInDumpMode()
	plan, err := s.engine.plans.BuildPlan(schema, query, options)
	p.innerPlan = weak.Make(plan)
	return plan, err
}

func (s *statementSet) find(name []byte) (*preparedStatement, error) {
	if prepared := s.byName[string(name)]; prepared != nil {
		return prepared, nil
	}
	return nil, sqlerror.Newf(pgerrcode.InvalidSQLStatementName, `prepared statement "%s" does not exist`, string(name))
}
