package session

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
)

// getCopyQuery returns the query whose rows a COPY TO sends, or nil for COPY FROM.
func getCopyQuery(node *pg.CopyStmt) *pg.Node {
	if node.IsFrom || node.Query != nil {
		return node.Query
	}
	const noLocation = -1
	columns := node.Attlist
	if len(columns) == 0 {
		columns = []*pg.Node{pg.MakeAStarNode()}
	}
	query := &pg.SelectStmt{
		FromClause: []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: node.Relation}}},
		Op:         pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT,
	}
	for _, column := range columns {
		query.TargetList = append(query.TargetList, pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode([]*pg.Node{column}, noLocation), noLocation))
	}
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}
}

func (p *portal) runCopy(prepared *preparedStatement, node *pg.CopyStmt) (err error) {
	if err := catalog.CheckDatabase(node.Relation.GetCatalogname()); err != nil {
		return err
	}
	switch {
	case node.Filename != "":
		return sqlerror.NewUnsupported("COPY with a file or program on the server").WithHint(`Use STDIN or STDOUT, or psql's \copy.`)
	case node.WhereClause != nil:
		return sqlerror.NewUnsupported("COPY FROM with WHERE")
	case node.IsFrom && slices.ContainsFunc(node.Options, isImportOption):
		err = p.runImportCopy(node)
	case node.IsFrom:
		err = p.runCopyFrom(node)
	default:
		err = p.runCopyTo(prepared, node)
	}
	p.kind, p.command = kindCopy, "COPY"
	p.columns = nil
	return err
}

func newCopyConfig(node *pg.CopyStmt, columns []copyformat.Column) (*copyformat.Config, types.Format, error) {
	options := make([]copyformat.Option, len(node.Options))
	for i, element := range node.Options {
		option := element.GetDefElem()
		options[i] = copyformat.Option{Name: option.Defname, Value: ddl.FormatOptionValue(option.Arg), HasValue: option.Arg != nil}
		for _, name := range option.Arg.GetList().GetItems() {
			options[i].Columns = append(options[i].Columns, name.GetString_().GetSval())
		}
	}
	config, err := copyformat.NewConfig(node.Relation.GetRelname(), columns, options, node.IsFrom)
	if err == nil && config.IsBinary() {
		return config, types.BinaryFormat, nil
	}
	return config, types.TextFormat, err
}

func (p *portal) runCopyTo(prepared *preparedStatement, node *pg.CopyStmt) error {
	plan, err := p.getExecutablePlan(prepared)
	if err != nil {
		return err
	}
	if getResultColumns(plan.Statement) == nil {
		return sqlerror.New(pgerrcode.FeatureNotSupported, "COPY query must have a RETURNING clause")
	}
	columns := make([]copyformat.Column, len(plan.Columns))
	for i, column := range plan.Columns {
		columns[i] = copyformat.Column{Name: column.Name, Type: column.Type}
	}
	config, format, err := newCopyConfig(node, columns)
	if err != nil {
		return err
	}
	if err := p.startQuery(plan, false); err != nil {
		return err
	}
	p.isFinal = true
	p.client.BeginCopyOut(format, len(columns))
	if err := p.sendCopyRows(copyformat.NewWriter(config, &p.context.Environment), format); err != nil {
		return err
	}
	p.client.EndCopyOut()
	return nil
}

// sendCopyRows sends one message per row, as clients expect.
func (p *portal) sendCopyRows(writer *copyformat.Writer, format types.Format) error {
	send := func(data []byte, err error) error {
		if err != nil || len(data) == 0 {
			return err
		}
		if err := p.backend.GetCancellation(); err != nil {
			return err
		}
		if p.client.SendCopyData(data) {
			return p.flushRows()
		}
		return nil
	}
	isDump := p.isInDumpMode()
	buffer, err := writer.AppendHeader(nil)
	for p.rowCount = 0; ; p.rowCount++ {
		// Clients expect the binary header in the message of the first row, or of the trailer.
		if p.rowCount > 0 || format == types.TextFormat {
			if err := send(buffer, err); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
		var row []types.Datum
		row, err = p.readRow()
		if row == nil {
			return send(writer.AppendTrailer(buffer), err)
		}
		// The row is in the writer's buffer and in the client's.
		if err := p.client.ReserveOutput(2 * p.estimateOutputBytes(row)); err != nil {
			return err
		}
		buffer, err = writer.AppendRow(buffer, row[:len(p.columns)])
		if isDump && err == nil {
			err = checkDumpedRowSize(row[:len(p.columns)])
		}
	}
}
