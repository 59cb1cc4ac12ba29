package session

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/plpgsql"
	"ordex.invalid/ordex.git/internal/gateway/sql/settings"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// maxDoDepth bounds the DO statements that run inside each other.
const maxDoDepth = 16

// runDo runs the statements of a block like those of a query string: each is a statement of the transaction, with its own restarts.
func (p *portal) runDo(node *pg.DoStmt) error {
	p.command, p.isFinal = "DO", true
	body, language := syntaxtree.FindOption(node.Args, "as"), syntaxtree.FindOption(node.Args, "language")
	switch name := language.GetArg().GetString_().GetSval(); {
	case body == nil || len(node.Args) > 2 || len(node.Args) == 2 && language == nil:
		return sqlerror.New(pgerrcode.SyntaxError, "DO needs one code block, and at most one language")
	case name == "sql" || name == "c" || name == "internal":
		return sqlerror.NewUnsupported("DO in the language " + name)
	case language != nil && name != "plpgsql":
		return sqlerror.Newf(pgerrcode.UndefinedObject, `language "%s" does not exist`, name)
	}
	p.settings.FixModes()
	p.portals.startOthers(p)
	p.transaction.EndStatement()
	defer p.transaction.BeginStatement()
	defer p.valueMemory.release()
	host := &doHost{functionHost: functionHost{p.components}, outer: p, context: p.context, queries: map[*pg.Node]*preparedStatement{}}
	return plpgsql.Run(host, body.Arg.GetString_().Sval, &p.planMemory)
}

// doHost implements plpgsql.Host.
type doHost struct {
	functionHost
	outer *portal
	// context has the environment of contextSettings.
	context         expr.Context
	contextSettings *settings.Values
	// queries lets a loop reuse its plans.
	queries map[*pg.Node]*preparedStatement
}

func (h *doHost) PrepareContext(needsIdentifiers bool) (*expr.Context, error) {
	h.context.StopCaching()
	if h.contextSettings != h.settings.Current {
		h.context.Environment, h.contextSettings = h.NewEnvironment(h.context.TransactionTime), h.settings.Current
	}
	if !needsIdentifiers {
		return &h.context, nil
	}
	schema, err := h.transaction.GetCatalog(h.getContext())
	if err == nil {
		h.context.Identifiers = pgcatalog.GetObjects(schema).NewResolver(h.GetPrincipal())
	}
	return &h.context, err
}

func (h *doHost) ResolveEnum(dataType types.Type) (types.Type, error) {
	schema, err := h.transaction.GetCatalog(h.getContext())
	if err != nil {
		return dataType, err
	}
	if current, isFound := schema.LookupType(dataType.OID(), -1); isFound {
		return current, nil
	}
	return dataType, nil
}

func (h *doHost) SendNotice(severity string, notice *sqlerror.Error) error {
	h.sendNotice(severity, notice)
	return h.client.Flush()
}

func (h *doHost) RunInSavepoint(run func() error) (*sqlerror.Error, error) {
	failure, err := h.transaction.RunInSavepoint(h.getContext(), func() error {
		if err := h.reserveState(0); err != nil {
			return err
		}
		return run()
	})
	if failure == nil || err != nil {
		return nil, err
	}
	// No handler runs after a cancellation, or after an error of the connection.
	if cause := sqlerror.Convert(failure); h.CheckInterrupt() == nil && sqlerror.HasCode(failure, cause.Code) {
		return h.hideRowValues(cause), nil
	}
	return nil, failure
}

func (h *doHost) RunStatement(statement plpgsql.Statement, visit plpgsql.RowVisitor) (result plpgsql.Result, err error) {
	if parser.IsPlannable(statement.Node) {
		prepared := h.queries[statement.Node]
		if prepared == nil || !slices.Equal(prepared.declaredTypes, statement.ParameterTypes) ||
			!slices.Equal(prepared.hasVariableCollationC, statement.HasVariableCollationC) {
			prepared = &preparedStatement{text: statement.Text, isQuery: true, isWriting: statement.Node.GetSelectStmt() == nil, innerQuery: statement.Node}
			h.queries[statement.Node] = prepared
		}
		return h.runPrepared(prepared, statement, visit)
	}
	memory := h.newPlanMemory()
	defer memory.release()
	parsed, err := h.engine.plans.Parse(nil, statement.Text, &memory)
	for i := 0; i < len(parsed) && err == nil; i++ {
		prepared := &preparedStatement{}
		if err := prepared.initialize(statement.Text, parsed[i]); err != nil {
			return result, err
		}
		if err := checkAllowedInDo(prepared.utility); err != nil {
			return result, err
		}
		if i == len(parsed)-1 {
			return h.runPrepared(prepared, statement, visit)
		}
		_, err = h.runPrepared(prepared, statement, nil)
	}
	return result, err
}

// checkAllowedInDo refuses the statements that end the transaction, use portals or exchange data with the client.
func checkAllowedInDo(node *pg.Node) error {
	switch node.GetNode().(type) {
	case *pg.Node_TransactionStmt, *pg.Node_CopyStmt, *pg.Node_CallStmt, *pg.Node_DeclareCursorStmt, *pg.Node_FetchStmt, *pg.Node_ClosePortalStmt:
		return sqlerror.NewUnsupported("transaction control, COPY, CALL or a cursor inside DO")
	}
	if node.GetDiscardStmt().GetTarget() == pg.DiscardMode_DISCARD_ALL {
		return sqlerror.New(pgerrcode.ActiveSQLTransaction, "DISCARD ALL cannot run inside DO")
	}
	return nil
}

// runPrepared runs a statement in a portal that the client does not know. visit may be nil.
func (h *doHost) runPrepared(prepared *preparedStatement, statement plpgsql.Statement, visit plpgsql.RowVisitor) (plpgsql.Result, error) {
	prepared.declaredTypes, prepared.variableNames = slices.Clone(statement.ParameterTypes), statement.VariableNames
	prepared.hasVariableCollationC = slices.Clone(statement.HasVariableCollationC)
	p := &portal{prepared: prepared, parameterCount: len(statement.Parameters), doDepth: h.outer.doDepth + 1}
	if p.doDepth > maxDoDepth {
		return plpgsql.Result{}, sqlerror.Newf(pgerrcode.StatementTooComplex, "DO statements are nested more than %d levels deep", maxDoDepth)
	}
	p.initialize(h.components)
	defer p.close()
	p.context.Parameters = slices.Clone(statement.Parameters)
	h.transaction.BeginStatement()
	err := p.startAdmitted(false)
	h.transaction.ResumeUpdates()
	if err == nil && statement.IsInterleaved {
		err = p.detachReader()
	}
	if err == nil && statement.IsInterleaved {
		h.transaction.EndStatement()
	} else {
		defer h.transaction.EndStatement()
		defer p.releaseResult()
	}
	result := plpgsql.Result{Columns: p.columns}
	if p.columns == nil {
		result.RowCount = max(p.rowCount, 0)
	}
	for ; err == nil && p.columns != nil; result.RowCount++ {
		row, readError := p.readRow()
		if row == nil {
			return result, readError
		}
		if err = h.CheckInterrupt(); err == nil && visit != nil {
			err = visit(p.columns, row[:len(p.columns)])
		}
	}
	return result, err
}
