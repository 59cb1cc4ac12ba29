package plpgsql

import (
	"cmp"
	"errors"
	"slices"
	"strconv"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// rowSource runs an SQL command.
type rowSource func(visit RowVisitor) (Result, error)

func discardRow([]planner.ResultColumn, []types.Datum) error { return nil }

// staticCommand is an SQL statement of the body. Its parameters are the variables that it names.
type staticCommand struct {
	Statement
	compiler    *compiler
	references  []reference
	hasSubquery bool
}

func (c *compiler) compileStaticCommand(text string) (*staticCommand, error) {
	parsed, err := parser.Parse(text)
	if err != nil || len(parsed) != 1 {
		return nil, cmp.Or(err, c.newSyntaxError())
	}
	root := parsed[0].Node
	command := &staticCommand{Statement: Statement{Text: text, Node: root, VariableNames: [][]string{}}, compiler: c}
	if !parser.IsPlannable(root) && root.GetExplainStmt() == nil && root.GetCreateTableAsStmt() == nil {
		return command, nil
	}
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		command.hasSubquery = command.hasSubquery || node.GetSubLink() != nil
		if parameter := node.GetParamRef(); parameter != nil {
			err = sqlerror.Newf(pgerrcode.UndefinedParameter, "there is no parameter $%d", parameter.Number)
		}
		if node.GetNullTest() != nil {
			command.replaceRecordTest(c.scope, node)
		}
		names := syntaxtree.ListNames(node.GetColumnRef().GetFields())
		if len(names) == 0 || slices.ContainsFunc(command.VariableNames, func(other []string) bool { return slices.Equal(other, names) }) {
			return true
		}
		if found, isFound := c.scope.findReference(names); isFound {
			command.VariableNames, command.references = append(command.VariableNames, names), append(command.references, found)
		}
		return true
	})
	command.ParameterTypes, command.Parameters = make([]types.Type, len(command.references)), make([]types.Datum, len(command.references))
	command.HasVariableCollationC = make([]bool, len(command.references))
	return command, err
}

// replaceRecordTest makes a parameter of node if that is record IS [NOT] NULL, since SQL has no record values.
func (s *staticCommand) replaceRecordTest(enclosing *scope, node *pg.Node) {
	test := node.GetNullTest()
	names := syntaxtree.ListNames(test.Arg.GetColumnRef().GetFields())
	if len(names) == 0 {
		return
	}
	if found, isFound := enclosing.findReference(names); isFound && found.isWholeRecord() {
		// No SQL name has a zero byte.
		name := "\x00" + strconv.Itoa(len(s.references))
		found.nullTest, node.Node = test.Nulltesttype, pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(name)}, test.Location).Node
		s.VariableNames, s.references = append(s.VariableNames, []string{name}), append(s.references, found)
	}
}

// readVariables sets the parameters to the current values. The caller clears them afterwards, since nothing pays for a former value.
func (s *staticCommand) readVariables() error {
	for i, source := range s.references {
		scalar, err := source.getScalar()
		if err == nil {
			err = cmp.Or(scalar.readError, s.compiler.resolveEnum(&scalar.value))
		}
		if err != nil {
			return err
		}
		s.Parameters[i], s.ParameterTypes[i], s.HasVariableCollationC[i] = scalar.datum, scalar.dataType, scalar.hasCollationC
	}
	return nil
}

func (s *staticCommand) run(visit RowVisitor) (result Result, err error) {
	defer clear(s.Parameters)
	if err := s.readVariables(); err != nil {
		return Result{}, err
	}
	// The body of a loop can assign the variables while the query keeps their values.
	parameterBytes := 0
	for i := 0; i < len(s.Parameters) && s.IsInterleaved; i++ {
		parameterBytes += len(s.Parameters[i].Bytes())
	}
	err = s.compiler.runRetaining(parameterBytes, func() error {
		result, err = s.compiler.host.RunStatement(s.Statement, visit)
		return err
	})
	return result, err
}

// dynamicCommand is EXECUTE text [INTO ...] [USING ...].
type dynamicCommand struct {
	compiler      *compiler
	text          evaluator
	arguments     []evaluator
	into          intoClause
	isInterleaved bool
}

func (c *compiler) compileDynamicCommand(terminator string) (command dynamicCommand, err error) {
	command.compiler = c
	command.text, err = c.compileExpression("into", "using", terminator)
	for err == nil {
		switch {
		case command.into.targets == nil && c.acceptWord("into"):
			command.into, err = c.readIntoClause()
		case command.arguments == nil && c.acceptWord("using") || command.arguments != nil && c.acceptWord(","):
			var argument evaluator
			argument, err = c.compileExpression(",", "into", terminator)
			command.arguments = append(command.arguments, argument)
		default:
			return command, nil
		}
	}
	return command, err
}

func (d dynamicCommand) run(visit RowVisitor) (_ Result, err error) {
	statement := Statement{IsInterleaved: d.isInterleaved}
	if statement.Text, err = d.compiler.evaluateText(d.text, "query string argument of EXECUTE"); err != nil {
		return Result{}, err
	}
	argumentBytes := 0
	defer func() { d.compiler.retainedBytes -= argumentBytes }()
	for _, evaluate := range d.arguments {
		argument, err := evaluate()
		if err == nil {
			err = d.compiler.retainBytes(len(argument.datum.Bytes()))
		}
		if err != nil {
			return Result{}, err
		}
		argumentBytes += len(argument.datum.Bytes())
		statement.Parameters, statement.ParameterTypes = append(statement.Parameters, argument.datum), append(statement.ParameterTypes, argument.dataType)
	}
	return d.compiler.host.RunStatement(statement, visit)
}

func (c *compiler) compileExecute() (action, error) {
	command, err := c.compileDynamicCommand(";")
	command.into.readsAllRows = true
	return func() error {
		_, err := c.runCommand(command.run, command.into)
		return err
	}, cmp.Or(err, c.expectWords(";"))
}

func (c *compiler) compilePerform() (action, error) {
	query, err := c.compileStaticCommand("SELECT " + c.readTextBefore())
	return func() error {
		_, err := c.runCommand(query.run, intoClause{})
		if err == nil {
			c.found.datum = types.NewBool(c.rowCount > 0)
		}
		return err
	}, cmp.Or(err, c.expectWords(";"))
}

func (c *compiler) compileSQLStatement() (_ action, err error) {
	text := c.readTextBefore("into", "insert", "merge")
	for start := c.getOffset(); c.acceptWord("insert", "merge"); start = c.getOffset() {
		c.acceptWord("into")
		c.readTextBefore("into", "insert", "merge")
		text += c.source[start:c.getOffset()]
	}
	var into intoClause
	if c.acceptWord("into") {
		if into, err = c.readIntoClause(); err != nil {
			return nil, err
		}
		text += " " + c.readTextBefore("into")
	}
	command, err := c.compileStaticCommand(text)
	if err != nil {
		return nil, err
	}
	isPlannable := parser.IsPlannable(command.Node)
	into.refusesSecondRow = into.isStrict || isPlannable && command.Node.GetSelectStmt() == nil
	return func() error {
		result, err := c.runCommand(command.run, into)
		if err == nil && into.targets == nil && result.Columns != nil {
			return sqlerror.New(pgerrcode.SyntaxError, "query has no destination for result data").
				WithHint("If you want to discard the results of a SELECT, use PERFORM instead.")
		}
		if isPlannable && (err == nil || result.Columns != nil) {
			c.found.datum = types.NewBool(c.rowCount > 0)
		}
		return err
	}, c.expectWords(";")
}

// intoClause says where the first row of a command goes. It is zero if the rows are discarded.
type intoClause struct {
	targets                    []reference
	isStrict, refusesSecondRow bool
	// readsAllRows is set for EXECUTE, which runs its statement to the end.
	readsAllRows bool
}

func (c *compiler) readIntoClause() (intoClause, error) {
	isStrict := c.acceptWord("strict")
	targets, err := c.readTargets()
	return intoClause{targets: targets, isStrict: isStrict, refusesSecondRow: isStrict}, err
}

var errRowLimitReached = errors.New("INTO needs no more rows")

// runCommand sets ROW_COUNT and assigns the first row. The result is zero if the command itself fails.
func (c *compiler) runCommand(run rowSource, into intoClause) (Result, error) {
	var partial Result
	var firstRow []types.Datum
	visit := func(columns []planner.ResultColumn, row []types.Datum) error {
		partial = Result{columns, partial.RowCount + 1}
		if partial.RowCount == 1 {
			for _, datum := range row {
				firstRow = append(firstRow, datum.Clone())
			}
		}
		if into.readsAllRows || into.refusesSecondRow && partial.RowCount == 1 {
			return nil
		}
		return errRowLimitReached
	}
	if into.targets == nil {
		visit = discardRow
	}
	result, err := run(visit)
	if errors.Is(err, errRowLimitReached) {
		result = partial
	} else if err != nil {
		return Result{}, err
	}
	switch c.rowCount = result.RowCount; {
	case into.targets == nil:
		return result, nil
	case result.Columns == nil:
		return result, sqlerror.New(pgerrcode.SyntaxError, "INTO used with a command that cannot return data")
	case result.RowCount == 0 && into.isStrict:
		return result, sqlerror.New(pgerrcode.NoDataFound, "query returned no rows")
	case result.RowCount > 1 && into.refusesSecondRow:
		return result, sqlerror.New(pgerrcode.TooManyRows, "query returned more than one row")
	}
	return result, c.assignRow(into.targets, result.Columns, firstRow)
}
