package session

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// runCreateAs runs CREATE TABLE AS or CREATE MATERIALIZED VIEW. The query is planned before the table exists, so that the new name
// cannot hide one that it uses. It starts after the statement's locks, which can move the snapshot.
func (p *portal) runCreateAs(prepared *preparedStatement, node *pg.CreateTableAsStmt, isLast bool) (err error) {
	p.command = ddl.GetCommand(prepared.utility)
	var plan *cachedPlan
	load := &ddl.TableLoad{PlanQuery: func() (_ []planner.ResultColumn, err error) {
		if plan, err = p.getExecutablePlan(prepared); err != nil {
			return nil, err
		}
		// A dump can have a view with side effects that release 0.4 accepted. Only its REFRESH fails.
		isOnlyRestored := node.Into.SkipData && p.isInDumpMode()
		return plan.Columns, checkLoadedQuery(plan, node.Objtype == pg.ObjectType_OBJECT_MATVIEW && !isOnlyRestored)
	}}
	if err := p.runSchemaStatement(prepared.utility, isLast && !p.transaction.IsSnapshotUsed(), load); err != nil || load.TableID == 0 || node.Into.SkipData {
		return err
	}
	p.command = "SELECT"
	p.rowCount, err = p.loadTable(plan, load.TableID)
	return err
}

// runRefresh starts the query once it has the view's lock, so that the last of several refreshes has the newest rows.
func (p *portal) runRefresh(prepared *preparedStatement, node *pg.RefreshMatViewStmt, isLast bool) error {
	p.command = ddl.GetCommand(prepared.utility)
	load := &ddl.TableLoad{}
	if err := p.runSchemaStatement(prepared.utility, isLast && !p.transaction.IsSnapshotUsed(), load); err != nil || node.SkipData {
		return err
	}
	plan, err := p.getExecutablePlan(&preparedStatement{text: prepared.text, utility: prepared.utility, innerQuery: prepared.utility})
	if err == nil {
		err = checkLoadedQuery(plan, true)
	}
	if err != nil {
		return err
	}
	defer p.transaction.ActAsOwner(load.TableID)()
	_, err = p.loadTable(plan, load.TableID)
	return err
}

func checkLoadedQuery(plan *cachedPlan, isOfView bool) error {
	switch {
	case isWriting(plan):
		return sqlerror.NewUnsupported("a table from a query that locks or changes rows")
	case isOfView && plan.Plan.HasSessionEffect():
		// Its author would act in the session of whoever refreshes the view, or loads a dump.
		return sqlerror.NewUnsupported("a materialized view that calls a function with side effects")
	}
	return nil
}

// checkLoadedTypes refuses a materialized view whose query does not give its columns, which release 0.4 could create.
func checkLoadedTypes(plan *cachedPlan, table *catalog.Table) error {
	hasType := func(result planner.ResultColumn, position int) bool {
		return result.Type.Base().IsVersionOf(table.Columns[position].Type.Base())
	}
	if slices.EqualFunc(plan.Columns, table.ListVisibleColumns(), hasType) {
		return nil
	}
	return sqlerror.Newf(pgerrcode.DatatypeMismatch, `the query of "%s" does not return the types of its columns`, table.Name).
		WithHint("Drop the materialized view, and create it again.")
}

// loadTable writes the rows of plan to the table that the statement has created or emptied.
func (p *portal) loadTable(plan *cachedPlan, tableID uint32) (rowCount int64, err error) {
	ctx, host := p.getContext(), functionHost{p.components}
	defer p.closeQuery()
	if p.query, err = p.openQuery(plan, false); err != nil {
		return 0, err
	}
	p.transaction.RecordCopy(plan.Statement, tableID)
	table, err := p.transaction.BeginTableLoad(ctx, tableID)
	if err := cmp.Or(err, checkLoadedTypes(plan, table)); err != nil {
		return 0, err
	}
	target, err := newCopyTarget(table, nil)
	writer, row := mutation.Writer{Sink: p.transaction.GetWrites(), Events: p.transaction.GetEventSource(table)}, make([]types.Datum, len(table.Columns))
	writer.SetHost(host)
	for p.kind = kindWrite; err == nil; rowCount++ {
		var values []types.Datum
		if values, err = p.query.Next(ctx); values == nil {
			break
		}
		if err = target.buildRow(&p.context, host, values, row); err == nil {
			err = cmp.Or(writer.InsertRow(table, row), host.CheckInterrupt())
		}
		if err == nil {
			err = p.transaction.AccountWrites(ctx, writer.TakeWrittenBytes())
		}
	}
	if err == nil {
		err = p.transaction.GetWrites().EndStatement(ctx)
	}
	return rowCount, p.transaction.ConvertWriteError(err)
}
