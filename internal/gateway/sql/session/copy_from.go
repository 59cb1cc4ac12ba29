package session

import (
	"cmp"
	"errors"
	"hash/maphash"
	"io"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

// copyInputBytes is the first reservation for the input buffer of a COPY FROM.
const copyInputBytes = 256 << 10

// copyTarget turns the rows of a COPY FROM into table rows.
type copyTarget struct {
	table *mutation.Table
	// positions has the table position of each input column.
	positions []int
	columns   []copyformat.Column
	// defaults covers the columns that the input lacks, in table order, since one may read currval of an earlier one.
	defaults []columnDefault
}

type columnDefault struct {
	position int
	// expression is nil for an identity column.
	expression expr.Expr
}

func newCopyTarget(table *catalog.Table, columnNames []*pg.Node) (*copyTarget, error) {
	compiled, err := mutation.Compile(table)
	if err != nil {
		return nil, err
	}
	target := &copyTarget{table: compiled}
	for _, node := range columnNames {
		name := node.GetString_().GetSval()
		position, found := table.FindColumn(name)
		if !found {
			return nil, sqlerror.Newf(pgerrcode.UndefinedColumn, `column "%s" of relation "%s" does not exist`, name, table.Name)
		}
		if slices.Contains(target.positions, position) {
			return nil, sqlerror.Newf(pgerrcode.DuplicateColumn, `column "%s" specified more than once`, name)
		}
		target.positions = append(target.positions, position)
	}
	if len(columnNames) == 0 {
		target.positions = table.ListVisibleColumns()
	}
	for _, position := range target.positions {
		target.columns = append(target.columns, copyformat.Column{Name: table.Columns[position].Name, Type: table.Columns[position].Type, NotNull: table.Columns[position].NotNull})
	}
	for position := range table.Columns {
		switch column := &table.Columns[position]; {
		case slices.Contains(target.positions, position):
		case column.Identity != catalog.IdentityNone:
			target.defaults = append(target.defaults, columnDefault{position: position})
		case !column.Default.IsZero():
			expression, err := planner.BindStoredDefault(column)
			if err != nil {
				return nil, err
			}
			target.defaults = append(target.defaults, columnDefault{position, expression})
		}
	}
	return target, nil
}

// buildRow sets row from values and the defaults, and checks it.
func (t *copyTarget) buildRow(ctx *expr.Context, sequences planner.SequenceSource, values, row []types.Datum) (err error) {
	for i, position := range t.positions {
		row[position] = values[i]
	}
	for _, column := range t.defaults {
		if column.expression != nil {
			row[column.position], err = column.expression.Eval(ctx, nil)
		} else {
			var value int64
			value, err = sequences.GetNextValue(t.table.Table, column.position)
			row[column.position] = types.NewInt(value)
		}
		if err != nil {
			return err
		}
	}
	return t.table.CheckRow(ctx, row)
}

func (p *portal) runCopyFrom(node *pg.CopyStmt) error {
	if err := p.transaction.CheckWritable("COPY FROM"); err != nil {
		return err
	}
	schema, err := p.transaction.GetCatalog(p.getContext())
	if err != nil {
		return err
	}
	table, err := schema.ResolveTable(schema.FindHiddenSchema(node.Relation.Schemaname, node.Relation.Relname), node.Relation.Relname)
	if err == nil {
		err = cmp.Or(p.authorize(schema, planner.Access{Entry: table, Privileges: catalog.Insert}), table.CheckNotMaterialized("copy to"))
	}
	if err != nil {
		return err
	}
	target, err := newCopyTarget(table, node.Attlist)
	if err != nil {
		return err
	}
	config, format, err := newCopyConfig(node, target.columns)
	if err != nil {
		return err
	}
	// pg_dump empties search_path, names the columns and gives no options.
	config.IsInDump = p.isInDumpMode() || p.settings.Current.SearchPath.Text == "" && len(node.Attlist) > 0 && len(node.Options) == 0
	p.portals.startOthers(p)
	p.transaction.BeginWrites(kv.Statement{IsPlainInsert: true, IsOrdered: true})
	if err := p.transaction.UseTable(p.getContext(), table, transaction.AddsRows, true); err != nil {
		return err
	}
	if err := cmp.Or(p.transaction.UseSnapshot(p.getContext()), p.held.memory.GrowTo(p.getContext(), p.engine.pool, copyInputBytes)); err != nil {
		return err
	}
	defer p.held.release(p.engine.pool)
	p.isFinal = true
	source, err := p.client.BeginCopyIn(format, len(target.columns))
	if err != nil {
		return err
	}
	reader := p.newCopyReader(source, config)
	tracker := &lineTracker{Sink: p.transaction.GetWrites(), reader: reader, seed: maphash.MakeSeed()}
	err = p.insertCopyRows(target, tracker)
	if duplicate, isDuplicate := errors.AsType[*kv.KeyExistsError](err); isDuplicate {
		if lineNumber := tracker.findDuplicateLine(duplicate.Key); lineNumber > 0 {
			return reader.AddLineContext(p.transaction.ConvertWriteError(err), lineNumber)
		}
	}
	return p.transaction.ConvertWriteError(err)
}

// newCopyReader returns a reader that adds the memory of long rows to p.held.
func (p *portal) newCopyReader(source io.Reader, config *copyformat.Config) *copyformat.Reader {
	reader := copyformat.NewReader(source, config, &p.context.Environment, copyformat.MaxRowBytes)
	reader.SetMemoryHook(func(totalBytes int) error {
		return p.held.memory.GrowTo(p.getContext(), p.engine.pool, p.getInputReservation(totalBytes))
	})
	return reader
}

// getInputReservation returns the bytes to reserve for a reader of readerBytes. The short-lived copies of a row count only up to
// a quarter of the pool, so that its write or an import's batch still fits. At most three readers can hold that much.
func (p *portal) getInputReservation(readerBytes int) int {
	return max(copyInputBytes, readerBytes/copyformat.RowCopyCount, min(readerBytes, int(p.engine.pool.GetLimitBytes()/4)))
}

// insertCopyRows writes and prepares every row of the tracker's reader.
func (p *portal) insertCopyRows(target *copyTarget, tracker *lineTracker) error {
	ctx, reader, writer := p.getContext(), tracker.reader, mutation.Writer{Sink: tracker, LoadsDump: p.isInDumpMode()}
	writer.SetHost(functionHost{p.components})
	writer.Observer = p.transaction.ObserveRows(target.table.Table, &p.context.Environment)
	writer.Events = p.transaction.GetEventSource(target.table.Table)
	values, row := make([]types.Datum, len(target.columns)), make([]types.Datum, len(target.table.Columns))
	for p.rowCount = 0; ; p.rowCount++ {
		if err := reader.ReadRow(values); errors.Is(err, io.EOF) {
			return p.transaction.GetWrites().EndStatement(ctx)
		} else if err != nil {
			return err
		}
		err := target.buildRow(&p.context, p.context.Session.(planner.SequenceSource), values, row)
		if err == nil && !writer.LoadsDump {
			err = p.context.CheckRowSize(countValueBytes(row))
		}
		if err == nil {
			err = writer.InsertRow(target.table.Table, row)
		}
		if _, isOfEarlierRow := errors.AsType[*kv.KeyExistsError](err); isOfEarlierRow {
			return err
		} else if err != nil {
			return reader.AddContext(err)
		}
		if err := p.held.memory.GrowTo(ctx, p.engine.pool, p.getInputReservation(reader.GetReservedBytes())+tracker.getSizeBytes()); err != nil {
			return err
		}
		if err := p.transaction.AccountWrites(p.getContext(), writer.TakeWrittenBytes()); err != nil {
			return err
		}
		if err := p.backend.GetCancellation(); err != nil {
			return err
		}
	}
}
