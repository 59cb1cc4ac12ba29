package session

import (
	"regexp"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

var capitalizedWord = regexp.MustCompile(`[A-Z][a-z]*`)

// statementNames has the statements whose node name does not spell their keywords.
var statementNames = map[string]string{
	"ViewStmt": "CREATE VIEW", "CreateSeqStmt": "CREATE SEQUENCE", "AlterSeqStmt": "ALTER SEQUENCE", "CreateTrigStmt": "CREATE TRIGGER",
	"RenameStmt": "ALTER ... RENAME", "RuleStmt": "CREATE RULE", "CreateEnumStmt": "CREATE TYPE", "CompositeTypeStmt": "CREATE TYPE",
	"CreatedbStmt": "CREATE DATABASE", "DropdbStmt": "DROP DATABASE", "ConstraintsSetStmt": "SET CONSTRAINTS",
	"DeclareCursorStmt": "DECLARE inside another statement",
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
func (s *Session) describeUtility(node *pg.Node) ([]planner.ResultColumn, error) {
	switch node := node.GetNode().(type) {
	case *pg.Node_ExplainStmt:
		return explainColumns, nil
	case *pg.Node_VariableShowStmt:
		return describeShow(node.VariableShowStmt.Name), nil
	case *pg.Node_FetchStmt:
		if cursor := s.portals[node.FetchStmt.Portalname]; cursor != nil && cursor.prepared != nil && !node.FetchStmt.Ismove {
			return cursor.prepared.columns, nil
		}
	case *pg.Node_ExecuteStmt:
		target, err := s.findStatement([]byte(node.ExecuteStmt.Name))
		if err != nil {
			return nil, err
		}
		return target.columns, nil
	}
	return nil, nil
}

func (s *Session) startUtility(p *portal, prepared *preparedStatement, isLast bool) error {
	switch node := prepared.utility.GetNode().(type) {
	case nil:
		return nil
	case *pg.Node_TransactionStmt:
		return s.runTransactionStatement(p, node.TransactionStmt)
	case *pg.Node_VariableSetStmt:
		return s.runSet(p, node.VariableSetStmt)
	case *pg.Node_VariableShowStmt:
		return s.runShow(p, node.VariableShowStmt.Name)
	case *pg.Node_ExplainStmt:
		return s.runExplain(p, prepared, node.ExplainStmt, isLast)
	case *pg.Node_CopyStmt:
		return s.runCopy(p, prepared, node.CopyStmt)
	case *pg.Node_PrepareStmt:
		return s.runPrepare(p, prepared.text, node.PrepareStmt)
	case *pg.Node_ExecuteStmt:
		return s.runExecute(p, node.ExecuteStmt, isLast)
	case *pg.Node_DeallocateStmt:
		return s.runDeallocate(p, node.DeallocateStmt)
	case *pg.Node_DiscardStmt:
		return s.runDiscard(p, node.DiscardStmt)
	case *pg.Node_DeclareCursorStmt:
		return s.runDeclare(p, prepared, node.DeclareCursorStmt, isLast)
	case *pg.Node_FetchStmt:
		return s.runFetch(p, node.FetchStmt)
	case *pg.Node_ClosePortalStmt:
		return s.runClose(p, node.ClosePortalStmt.Portalname)
	}
	if p.command = ddl.GetCommand(prepared.utility); p.command == "" {
		return newUnsupportedStatementError(prepared.utility)
	}
	return s.runSchemaStatement(p, prepared.utility, isLast)
}

func (s *Session) runPrepare(p *portal, text string, node *pg.PrepareStmt) error {
	prepared := &preparedStatement{text: text, isQuery: true, innerQuery: node.Query}
	for _, typeName := range node.Argtypes {
		parameterType, err := planner.BindType(typeName.GetTypeName())
		if err != nil {
			return err
		}
		prepared.declaredTypes = append(prepared.declaredTypes, parameterType.Base())
	}
	p.command = "PREPARE"
	return s.addStatement(node.Name, prepared)
}

func (s *Session) runExecute(p *portal, node *pg.ExecuteStmt, isLast bool) error {
	target, err := s.bindArguments(p, node)
	if err != nil {
		return err
	}
	return s.startStatement(p, target, isLast)
}

// bindArguments replaces the portal's parameters by the arguments of EXECUTE, and returns its statement.
func (s *Session) bindArguments(p *portal, node *pg.ExecuteStmt) (*preparedStatement, error) {
	target, err := s.findStatement([]byte(node.Name))
	switch {
	case err != nil:
		return nil, err
	case !target.isQuery:
		return nil, sqlerror.NewUnsupported("EXECUTE of a utility statement")
	case len(node.Params) != len(target.parameterTypes):
		return nil, sqlerror.Newf(pgerrcode.SyntaxError, `wrong number of parameters for prepared statement "%s"`, node.Name)
	}
	arguments := make([]types.Datum, len(node.Params))
	for i, argument := range node.Params {
		expression, err := planner.BindDefault(argument, node.Name, target.parameterTypes[i])
		if err != nil {
			return nil, err
		}
		if arguments[i], err = expression.Eval(&p.context, nil); err != nil {
			return nil, err
		}
	}
	p.context.Parameters, p.parameterCount = arguments, len(arguments)
	return target, nil
}

func (s *Session) runDeallocate(p *portal, node *pg.DeallocateStmt) error {
	if node.Isall {
		p.command = "DEALLOCATE ALL"
		clear(s.statements)
		return nil
	}
	p.command = "DEALLOCATE"
	_, err := s.findStatement([]byte(node.Name))
	delete(s.statements, node.Name)
	return err
}

// runDiscard has work only for DISCARD ALL: sessions own no plans, sequence state or temporary tables.
func (s *Session) runDiscard(p *portal, node *pg.DiscardStmt) error {
	p.command = strings.ReplaceAll(node.Target.String(), "_", " ")
	if node.Target != pg.DiscardMode_DISCARD_ALL {
		return nil
	}
	if s.GetStatus() != StatusIdle {
		return sqlerror.New(pgerrcode.ActiveSQLTransaction, "DISCARD ALL cannot run inside a transaction block")
	}
	s.closePortals()
	clear(s.statements)
	s.settings.resetAll()
	return nil
}
