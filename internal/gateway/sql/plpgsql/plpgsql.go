// Package plpgsql runs the body of a DO statement.
//
// A recursive-descent compiler turns the tokens of PostgreSQL's scanner into closures, so a syntax error anywhere precedes
// every effect. The SQL inside is parsed then, and planned when it first runs. A body runs once and cannot call itself, so
// each variable is allocated, and each name resolved, at compile time.
package plpgsql

import (
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// Host is the session in which a body runs.
type Host interface {
	// RunStatement passes each row of statement to visit. An error of visit ends the statement.
	RunStatement(statement Statement, visit RowVisitor) (Result, error)
	// RunInSavepoint undoes the effects of run if that fails, and then returns its error as failure. err is an error of the savepoint itself.
	RunInSavepoint(run func() error) (failure *sqlerror.Error, err error)
	// PrepareContext returns the context of expressions under the current settings. Its Memory pays for the variables too.
	PrepareContext(needsIdentifiers bool) (*expr.Context, error)
	// ResolveEnum returns the current version of an enum or its array type, or dataType if that has been dropped.
	ResolveEnum(dataType types.Type) (types.Type, error)
	SendNotice(severity string, notice *sqlerror.Error) error
	expr.Interrupter
}

// Statement is SQL with the values of its parameters.
type Statement struct {
	Text string
	// Node is the tree of a statement of the body, and nil for the text of an EXECUTE. VariableNames is then nil too.
	Node                  *pg.Node
	VariableNames         [][]string
	HasVariableCollationC []bool
	ParameterTypes        []types.Type
	Parameters            []types.Datum
	// IsInterleaved reports that other statements run between its rows.
	IsInterleaved bool
}

// RowVisitor receives a row that is valid until it returns.
type RowVisitor func(columns []planner.ResultColumn, row []types.Datum) error

// Result describes a statement that has run.
type Result struct {
	// Columns is nil if the statement returns no rows.
	Columns  []planner.ResultColumn
	RowCount int64
}

// action is a compiled statement.
type action func() error

// compiler holds the state of the compilation, and that which its actions share.
type compiler struct {
	tokenStream
	host  Host
	scope *scope
	// depth counts the statements that enclose the current one.
	depth int

	found    *variable
	rowCount int64
	// retainedBytes is the size of the values of all variables, of the handled errors, and of the parameters of running commands.
	retainedBytes int
	// handledError is that of the innermost running exception handler, or nil.
	handledError *sqlerror.Error
}

// jump is the error by which EXIT, CONTINUE and RETURN unwind to their target. RETURN has none.
type jump struct {
	target     *scope
	isContinue bool
}

func (jump) Error() string { return "a jump has missed its target" }

// Run compiles and runs source. memory pays for the compiled form.
func Run(host Host, source string, memory expr.Memory) error {
	const bytesPerToken, bytesPerSourceByte = 512, 8
	tokens, err := parser.ListTokens(source, func(tokenCount int) error {
		return memory.ReserveTotal(bytesPerToken*tokenCount + bytesPerSourceByte*len(source))
	})
	if err != nil {
		return removePosition(err)
	}
	c := &compiler{tokenStream: tokenStream{source: source, tokens: tokens}, host: host, scope: &scope{}}
	c.found = c.scope.addVariable(&variable{name: "found", value: value{types.NewBool(false), types.Bool}})
	label, err := c.readLabel()
	if err != nil {
		return err
	}
	if c.peekWord(0) == "#" {
		return sqlerror.NewUnsupported("a PL/pgSQL compiler option")
	}
	run, err := c.compileBlock(label)
	if err != nil {
		return removePosition(err)
	}
	if c.acceptWord(";"); !c.isAtEnd() {
		return c.newSyntaxError()
	}
	if err := run(); !errors.Is(err, jump{}) {
		return err
	}
	return nil
}

// compileStatements compiles up to the keyword that ends a list of statements.
func (c *compiler) compileStatements() (action, error) {
	c.depth++
	defer func() { c.depth-- }()
	if c.depth > parser.MaxDepth {
		return nil, sqlerror.Newf(pgerrcode.StatementTooComplex, "the block is nested more than %d levels deep", parser.MaxDepth)
	}
	var actions []action
	var lines []int
	for !c.isNextWord("end", "else", "elsif", "elseif", "exception", "when") {
		lines = append(lines, c.getLineNumber())
		run, err := c.compileStatement()
		if err != nil {
			return nil, err
		}
		actions = append(actions, run)
	}
	return func() error {
		if err := c.host.CheckInterrupt(); err != nil {
			return err
		}
		for i, run := range actions {
			if err := run(); err != nil {
				return addLineNumber(err, lines[i])
			}
		}
		return nil
	}, nil
}

func (c *compiler) compileStatement() (action, error) {
	if err := c.host.CheckInterrupt(); err != nil {
		return nil, err
	}
	if c.isAssignmentNext() {
		return c.compileAssignment()
	}
	label, err := c.readLabel()
	switch {
	case err != nil:
		return nil, err
	case c.isNextWord("declare", "begin"):
		run, err := c.compileBlock(label)
		if err != nil {
			return nil, err
		}
		return run, c.expectWords(";")
	case c.isNextWord("loop", "while", "for", "foreach"):
		return c.compileLoop(label)
	case label != "":
		return nil, c.newSyntaxError()
	case c.acceptWord("if"):
		return c.compileIf()
	case c.isNextWord("exit", "continue"):
		return c.compileJump()
	case c.acceptWord("return"):
		if !c.acceptWord(";") {
			return nil, sqlerror.New(pgerrcode.DatatypeMismatch, "RETURN cannot have a parameter in function returning void")
		}
		return func() error { return jump{} }, nil
	case c.acceptWord("null"):
		return func() error { return nil }, c.expectWords(";")
	case c.acceptWord("raise"):
		return c.compileRaise()
	case c.acceptWord("assert"):
		return c.compileAssert()
	case c.acceptWord("get"):
		return c.compileGetDiagnostics()
	case c.acceptWord("perform"):
		return c.compilePerform()
	case c.acceptWord("execute"):
		return c.compileExecute()
	case c.isNextWord("case", "open", "fetch", "move", "close", "commit", "rollback"):
		return nil, sqlerror.NewUnsupported("the PL/pgSQL statement " + strings.ToUpper(c.peekWord(0)))
	}
	return c.compileSQLStatement()
}

// removePosition returns a copy of err without its position, which would not be one in the client's text.
func removePosition(err error) *sqlerror.Error {
	result := *sqlerror.Convert(err)
	result.Position = 0
	return &result
}

// addLineNumber gives an error the context of the innermost statement that it has ended.
func addLineNumber(err error, line int) error {
	const prefix = "PL/pgSQL function inline_code_block line"
	if cause, isSQLError := errors.AsType[*sqlerror.Error](err); !isSQLError || strings.Contains(cause.Where, prefix) {
		return err
	}
	result := removePosition(err)
	result.Where = strings.TrimPrefix(fmt.Sprintf("%s\n%s %d", result.Where, prefix, line), "\n")
	return result
}
