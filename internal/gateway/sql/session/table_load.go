package session

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

// runCreateAs runs CREATE TABLE AS or CREATE MATERIALIZED VIEW. The query starts first, so that the new name cannot hide one that it uses.
func (p *portal) runCreateAs(prepared *preparedStatement, node *pg.CreateTableAsStmt, isLast bool) error {
	p.command = ddl.GetCommand(prepared.utility)
	isOnlyStatement := isLast && !p.transaction.IsSnapshotUsed()
	plan, err := p.getExecutablePlan(prepared)
	if err := cmp.Or(p.transaction.CheckWritable(p.command), err); err != nil {
		return err
	}
	if err := checkLoadedQuery(plan, node.Objtype == pg.ObjectType_OBJECT_MATVIEW); err != nil {
		return err
	}
	defer p.closeQuery()
	if !node.Into.SkipData {
		if p.query, err = p.openQuery(plan, false); err == nil {
			p.transaction.RecordCopy(plan.Statement, 0)
			err = p.detachReader()
		}
	}
	load := &ddl.TableLoad{Columns: plan.Columns}
	if err == nil {
		err = p.runSchemaStatement(prepared.utility, isOnlyStatement, load)
	}
	if err != nil || load.TableID == 0 || node.Into.SkipData {
		return err
	}
	p.command = "SELECT"
	p.rowCount, err = p.loadTable(load.TableID)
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
	defer p.closeQuery()
	if p.query, err = p.openQuery(plan, false); err == nil {
		_, err = p.loadTable(load.TableID)
	}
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

// loadTable writes the rows of p.query to the table that the statement has created or emptied.
func (p *portal) loadTable(tableID uint32) (rowCount int64, err error) {
	ctx, host := p.getContext(), functionHost{p.components}
	table, err := p.transaction.BeginTableLoad(ctx, tableID)
	if err != nil {
		return 0, err
	}
	target, err := newCopyTarget(table, nil)
	writer, row := mutation.Writer{Sink: p.transaction.GetWrites()}, make([]types.Datum, len(table.Columns))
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
