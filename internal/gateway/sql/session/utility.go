package session

import (
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

var capitalizedWord = regexp.MustCompile(`[A-Z][a-z]*`)

// statementNames has the statements whose node name does not spell their keywords.
var statementNames = map[string]string{
	"ViewStmt": "CREATE VIEW", "CreateSeqStmt": "CREATE SEQUENCE", "AlterSeqStmt": "ALTER SEQUENCE", "CreateTrigStmt": "CREATE TRIGGER",
	"RenameStmt": "ALTER ... RENAME", "RuleStmt": "CREATE RULE", "CreateEnumStmt": "CREATE TYPE", "CompositeTypeStmt": "CREATE TYPE",
	"CreatedbStmt": "CREATE DATABASE", "DropdbStmt": "DROP DATABASE", "ConstraintsSetStmt": "SET CONSTRAINTS",
	"DeclareCursorStmt": "DECLARE inside another statement", "CreateTableAsStmt": "EXPLAIN of CREATE", "RefreshMatViewStmt": "EXPLAIN of REFRESH",
	"ExecuteStmt": "CREATE TABLE AS EXECUTE",
}

// newUnsupportedStatementError names the statement after its node, such as CREATE SCHEMA for CreateSchemaStmt.
func newUnsupportedStatementError(node *pg.Node) error {
	message := node.ProtoReflect()
	nodeName := string(message.WhichOneof(message.Descriptor().Oneofs().Get(0)).Message().Name())
	name, isListed := statementNames[nodeName]
	if !isListed {
		name = strings.ToUpper(strings.Join(capitalizedWord.FindAllString(strings.TrimSuffix(nodeName, "Stmt"), -1), " "))
	}
	return sqlerror.NewUnsupported(name)
}

// getInnerQuery returns the query that a utility statement runs with the client's parameters, or nil.
func getInnerQuery(node *pg.Node) *pg.Node {
	switch node := node.Node.(type) {
	case *pg.Node_ExplainStmt:
		if node.ExplainStmt.Query.GetExecuteStmt() == nil {
			return node.ExplainStmt.Query
		}
	case *pg.Node_DeclareCursorStmt:
		return node.DeclareCursorStmt.Query
	case *pg.Node_CreateTableAsStmt:
		return node.CreateTableAsStmt.Query
	case *pg.Node_CopyStmt:
		return getCopyQuery(node.CopyStmt)
	}
	return nil
}

func newTextColumns(names ...string) []planner.ResultColumn {
	columns := make([]planner.ResultColumn, len(names))
	for i, name := range names {
		columns[i] = planner.ResultColumn{Name: name, Type: types.Text}
	}
	return columns
}

// describeUtility returns the columns of a utility statement, or nil if it returns no rows.
func (s *statementSet) describeUtility(node *pg.Node) ([]planner.ResultColumn, error) {
	switch node := node.GetNode().(type) {
	case *pg.Node_ExplainStmt:
		options, err := parseExplainOptions(node.ExplainStmt.Options)
		return options.getColumns(), err
	case *pg.Node_VariableShowStmt:
		return describeShow(node.VariableShowStmt.Name), nil
	case *pg.Node_CallStmt:
		return describeCall(node.CallStmt)
	case *pg.Node_FetchStmt:
		if cursor := s.portals.byName[node.FetchStmt.Portalname]; cursor != nil && cursor.prepared != nil && !node.FetchStmt.Ismove {
			return cursor.prepared.columns, nil
		}
	case *pg.Node_ExecuteStmt:
		target, err := s.statements.find([]byte(node.ExecuteStmt.Name))
		if err != nil {
			return nil, err
		}
		return target.columns, nil
	}
	return nil, nil
}

func (p *portal) startUtility(prepared *preparedStatement, isLast bool) error {
	switch node := prepared.utility.GetNode().(type) {
	case nil:
		return nil
	case *pg.Node_TransactionStmt:
		return p.runTransactionStatement(node.TransactionStmt)
	case *pg.Node_ConstraintsSetStmt:
		return p.runSetConstraints(node.ConstraintsSetStmt, isLast)
	case *pg.Node_VariableSetStmt:
		return p.runSet(node.VariableSetStmt)
	case *pg.Node_VariableShowStmt:
		return p.runShow(node.VariableShowStmt.Name)
	case *pg.Node_ExplainStmt:
		return p.runExplain(prepared, node.ExplainStmt, isLast)
	case *pg.Node_CopyStmt:
		return p.runCopy(prepared, node.CopyStmt)
	case *pg.Node_LockStmt:
		return p.runLockTable(node.LockStmt, isLast)
	case *pg.Node_CallStmt:
		return p.runCall(node.CallStmt)
	case *pg.Node_CreateTableAsStmt:
		return p.runCreateAs(prepared, node.CreateTableAsStmt, isLast)
	case *pg.Node_RefreshMatViewStmt:
		return p.runRefresh(prepared, node.RefreshMatViewStmt, isLast)
	case *pg.Node_DoStmt:
		return p.runDo(node.DoStmt)
	case *pg.Node_PrepareStmt:
		return p.runPrepare(prepared, node.PrepareStmt)
	case *pg.Node_ExecuteStmt:
		return p.runExecute(node.ExecuteStmt, isLast)
	case *pg.Node_DeallocateStmt:
		return p.runDeallocate(node.DeallocateStmt)
	case *pg.Node_UnlistenStmt:
		// No session listens, but pools send this to reset a connection.
		p.command = "UNLISTEN"
		return nil
	case *pg.Node_DiscardStmt:
		return p.runDiscard(node.DiscardStmt)
	case *pg.Node_DeclareCursorStmt:
		return p.runDeclare(prepared, node.DeclareCursorStmt, isLast)
	case *pg.Node_FetchStmt:
		return p.runFetch(node.FetchStmt)
	case *pg.Node_ClosePortalStmt:
		return p.runClose(node.ClosePortalStmt.Portalname)
	}
	p.command = ddl.GetCommand(prepared.utility)
	if p.command == "" {
		return newUnsupportedStatementError(prepared.utility)
	}
	return p.runSchemaStatement(prepared.utility, isLast && !p.transaction.IsSnapshotUsed(), nil)
}

// runPrepare takes the query's text, so that sessions share its plans through the cache.
func (p *portal) runPrepare(source *preparedStatement, node *pg.PrepareStmt) error {
	if !parser.IsPlannable(node.Query) {
		return newUnsupportedStatementError(node.Query)
	}
	offset, err := parser.FindPreparedQuery(source.cached.Text)
	if err != nil {
		return err
	}
	err = p.prepareQuery(strings.Clone(source.cached.Text[offset:]), node)
	return mapPosition(err, func(position int) int { return source.cached.GetOffset() + offset + position })
}

func (p *portal) prepareQuery(text string, node *pg.PrepareStmt) error {
	parsed, err := p.engine.plans.Parse(nil, text, &p.planMemory)
	if err != nil {
		return err
	}
	prepared := &preparedStatement{text: text, isQuery: true, cached: parsed[0]}
	schema, err := p.transaction.GetCatalog(p.getContext())
	if err != nil {
		return err
	}
	for _, typeName := range node.Argtypes {
		parameterType, err := planner.BindType(schema, typeName.GetTypeName())
		if err != nil {
			return err
		}
		prepared.declaredTypes = append(prepared.declaredTypes, parameterType.Base())
	}
	p.command = "PREPARE"
	return p.statements.add(node.Name, prepared)
}

func (p *portal) runExecute(node *pg.ExecuteStmt, isLast bool) error {
	target, err := p.bindArguments(node)
	if err != nil {
		return err
	}
	return p.startStatement(target, isLast)
}

// bindArguments replaces the portal's parameters by the arguments of EXECUTE, and returns its statement.
func (p *portal) bindArguments(node *pg.ExecuteStmt) (*preparedStatement, error) {
	target, err := p.statements.find([]byte(node.Name))
	switch {
	case err != nil:
		return nil, err
	case !target.isQuery:
		return nil, sqlerror.NewUnsupported("EXECUTE of a utility statement")
	case len(node.Params) != len(target.parameterTypes):
		return nil, sqlerror.Newf(pgerrcode.SyntaxError, `wrong number of parameters for prepared statement "%s"`, node.Name)
	}
	// The arguments get these types, and cannot be parsed again.
	target.hasHiddenTypes = false
	// Planning brings the types up to date.
	if slices.ContainsFunc(target.parameterTypes, func(t types.Type) bool { return t.Kind == types.KindEnum }) {
		if _, err := p.statements.getPlan(target, &p.planMemory); err != nil {
			return nil, err
		}
	}
	arguments, err := p.evaluateArguments(node.Name, node.Params, target.parameterTypes)
	if err != nil {
		return nil, err
	}
	p.context.Parameters, p.parameterCount = arguments, len(arguments)
	p.parameterTypes = target.parameterTypes
	return target, nil
}

// evaluateArguments returns the values of constant expressions. Errors refer to them by name.
func (p *portal) evaluateArguments(name string, nodes []*pg.Node, parameterTypes []types.Type) ([]types.Datum, error) {
	arguments := make([]types.Datum, len(nodes))
	for i, argument := range nodes {
		expression, err := planner.BindArgument(argument, name, parameterTypes[i])
		if err != nil {
			return nil, err
		}
		arguments[i], err = expression.Eval(&p.context, nil)
		if err != nil {
			return nil, err
		}
	}
	return arguments, nil
}

func (p *portal) runDeallocate(node *pg.DeallocateStmt) error {
	if node.Isall {
		p.command = "DEALLOCATE ALL"
		p.statements.removeAll()
		return nil
	}
	p.command = "DEALLOCATE"
	_, err := p.statements.find([]byte(node.Name))
	p.statements.remove(node.Name)
	return err
}

// runDiscard has no work for PLANS or TEMP: sessions own no plans or temporary tables.
func (p *portal) runDiscard(node *pg.DiscardStmt) error {
	p.command = strings.ReplaceAll(node.Target.String(), "_", " ")
	if node.Target == pg.DiscardMode_DISCARD_ALL || node.Target == pg.DiscardMode_DISCARD_SEQUENCES {
		p.sequenceValues = sequenceValues{}
	}
	if node.Target != pg.DiscardMode_DISCARD_ALL {
		return nil
	}
	if p.transaction.GetStatus() != transaction.StatusIdle {
		return sqlerror.New(pgerrcode.ActiveSQLTransaction, "DISCARD ALL cannot run inside a transaction block")
	}
	p.portals.CloseAfter(0)
	p.statements.removeAll()
	p.settings.ResetAll()
	return functionHost{p.components}.ReleaseAllAdvisoryLocks()
}

// runSchemaStatement takes a load only for the statements that need one.
func (p *portal) runSchemaStatement(node *pg.Node, isOnlyStatement bool, load *ddl.TableLoad) error {
	if err := p.transaction.BeginSchemaChange(p.getContext(), p.command); err != nil {
		return err
	}
	p.portals.startOthers(p)
	defer func(host expr.Session) { p.context.Session = host }(p.context.Session)
	p.context.Session = schemaHost{functionHost{p.components}, load}
	isRetryable, err := p.transaction.ChangeSchema(p.getContext(), node, &p.context, isOnlyStatement)
	p.isFinal = !isRetryable
	return err
}
