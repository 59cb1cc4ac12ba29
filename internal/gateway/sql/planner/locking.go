package planner

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// LockTaker takes the locks of plan steps. The Session of the expr.Context implements it.
type LockTaker interface {
	// LockRows is plan.RowLocker.LockRows. The offsets of locks refer to rows.
	LockRows(locks []RowLock, rows [][]types.Datum, maxCount, remainingCount int) ([]int, error)
	// CheckShortResult is plan.RowLocker.CheckShortResult.
	CheckShortResult() error
}

// rowLocks implements plan.RowLocker.
type rowLocks struct {
	// The offsets of locks refer to keys.
	locks []RowLock
	keys  []expr.Expr
}

func (r *rowLocks) MaySkipRows() bool {
	return slices.ContainsFunc(r.locks, func(lock RowLock) bool { return lock.WaitPolicy == SkipLocked })
}

func (r *rowLocks) LockRows(ctx *expr.Context, rowCount int, loadRow func(index int) []types.Datum, maxCount, remainingCount int) ([]int, error) {
	rows := make([][]types.Datum, rowCount)
	for index := range rows {
		row := loadRow(index)
		for _, key := range r.keys {
			value, err := key.Eval(ctx, row)
			if err != nil {
				return nil, err
			}
			rows[index] = append(rows[index], value)
		}
	}
	return ctx.Session.(LockTaker).LockRows(r.locks, rows, maxCount, remainingCount)
}

func (r *rowLocks) CheckShortResult(ctx *expr.Context) error {
	return ctx.Session.(LockTaker).CheckShortResult()
}

func (r *rowLocks) String() string {
	var names []string
	for _, lock := range r.locks {
		names = append(names, lock.Table.Name)
	}
	return strings.Join(names, ", ")
}

func (r *rowLocks) Eval(*expr.Context, []types.Datum) (types.Datum, error) { return types.Null, nil }
func (r *rowLocks) Type() types.Type                                       { return types.Bool }
func (r *rowLocks) Operands() []expr.Expr                                  { return r.keys }
func (r *rowLocks) WithOperands(keys []expr.Expr) expr.Expr                { return &rowLocks{r.locks, keys} }
func (r *rowLocks) HasSideEffect()                                         {}

// bindLockingClauses adds the locks of query to the statement. Those that apply to all rows of the result
// are taken from the output, which leaves the optimizer free. The others need a step in the plan.
func (b *binder) bindLockingClauses(s *scope, query *pg.SelectStmt, isOutermost bool) error {
	locker := &rowLocks{}
	var lockedSources []*source
	for _, element := range query.LockingClause {
		clause := element.GetLockingClause()
		sources, err := b.listLockedSources(s, query, clause)
		if err != nil {
			return err
		}
		for _, item := range sources {
			if !slices.Contains(lockedSources, item) {
				lockedSources = append(lockedSources, item)
				locker.locks = append(locker.locks, RowLock{Table: item.table.Table})
			}
			lock := &locker.locks[slices.Index(lockedSources, item)]
			lock.Mode = max(lock.Mode, storepb.LockMode(clause.Strength-pg.LockClauseStrength_LCS_NONE))
			lock.WaitPolicy = max(lock.WaitPolicy, WaitPolicy(clause.WaitPolicy))
		}
	}
	for i := range locker.locks {
		keys := bindLockKeys(&locker.locks[i], lockedSources[i].table)
		lock := locker.locks[i]
		if isOutermost && !locker.MaySkipRows() && s.query.Offset == nil {
			lock.KeyOffset = b.addOutput(keys...)
		} else {
			s.query.Locker = locker
			lock.KeyOffset, locker.locks[i].KeyOffset = NoOffset, len(locker.keys)
			for _, column := range keys {
				locker.keys = append(locker.keys, column)
			}
		}
		b.locks = append(b.locks, lock)
		if err := b.requirePrivilege(lock.Table, catalog.Update); err != nil {
			return err
		}
	}
	return nil
}

// removeRepeatedLocks removes the locks from start on that equal an earlier one. They come from a second binding of a query that runs once.
func (b *binder) removeRepeatedLocks(start int) {
	added := slices.DeleteFunc(b.locks[start:], func(lock RowLock) bool {
		return slices.ContainsFunc(b.locks[:start], func(earlier RowLock) bool {
			return lock.Table == earlier.Table && lock.Mode == earlier.Mode && lock.WaitPolicy == earlier.WaitPolicy && lock.KeyOffset == earlier.KeyOffset
		})
	})
	b.locks = b.locks[:start+len(added)]
}

// bindLockKeys sets lock.UniqueIndexes, and returns the columns of table that lock needs.
func bindLockKeys(lock *RowLock, table *logical.Table) (keys []*expr.Column) {
	for _, index := range table.Indexes[1:] {
		if lock.Mode == storepb.LockMode_LOCK_MODE_KEY_SHARE && index.Unique && index.IsPlain() && index.State == catalog.IndexPublic {
			lock.UniqueIndexes = append(lock.UniqueIndexes, index)
		}
	}
	for _, position := range lock.ListKeyPositions() {
		keys = append(keys, table.GetColumn(position))
	}
	return keys
}

var lockNames = map[pg.LockClauseStrength]string{
	pg.LockClauseStrength_LCS_FORKEYSHARE:    "FOR KEY SHARE",
	pg.LockClauseStrength_LCS_FORSHARE:       "FOR SHARE",
	pg.LockClauseStrength_LCS_FORNOKEYUPDATE: "FOR NO KEY UPDATE",
	pg.LockClauseStrength_LCS_FORUPDATE:      "FOR UPDATE",
}

func (b *binder) listLockedSources(s *scope, query *pg.SelectStmt, node *pg.LockingClause) (tables []*source, err error) {
	name := lockNames[node.Strength]
	if s.query.IsGrouped || len(query.DistinctClause) > 0 || query.Op != pg.SetOperation_SETOP_NONE {
		return nil, newError(noLocation, pgerrcode.FeatureNotSupported, "%s is not allowed with aggregates, GROUP BY, DISTINCT or UNION", name)
	}
	sources := s.allSources
	if len(node.LockedRels) > 0 {
		sources = nil
	}
	for _, element := range node.LockedRels {
		relation := element.GetRangeVar()
		index := slices.IndexFunc(s.allSources, func(item *source) bool { return item.name == relation.Relname })
		if index < 0 {
			return nil, newError(relation.Location, pgerrcode.UndefinedTable, `relation "%s" in %s clause not found in FROM clause`, relation.Relname, name)
		}
		sources = append(sources, s.allSources[index])
		b.recorder.recordLockedRelation(relation, s.allSources[index])
	}
	for _, item := range sources {
		switch {
		case item.isFunction:
		case item.table == nil:
			return nil, newUnsupportedError(noLocation, name+" of a subquery")
		case item.isNullable:
			return nil, newError(noLocation, pgerrcode.FeatureNotSupported, "%s cannot be applied to the nullable side of an outer join", name)
		default:
			tables = append(tables, item)
		}
	}
	return tables, nil
}
