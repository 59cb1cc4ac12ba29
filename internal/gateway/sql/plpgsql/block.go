package plpgsql

import (
	"cmp"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// enterScope returns a new innermost scope, and the function that leaves it.
func (c *compiler) enterScope(label string, isLoop bool) (entered *scope, leave func()) {
	entered = &scope{parent: c.scope, label: label, isLoop: isLoop}
	c.scope = entered
	return entered, func() { c.scope = entered.parent }
}

// compileBlock compiles [DECLARE ...] BEGIN ... [EXCEPTION ...] END [label].
func (c *compiler) compileBlock(label string) (action, error) {
	block, leave := c.enterScope(label, false)
	defer leave()
	var declarations []action
	line := c.getLineNumber()
	for c.acceptWord("declare") {
		for !c.isNextWord("begin", "declare") {
			initialize, err := c.compileDeclaration()
			if err != nil {
				return nil, err
			}
			declarations = append(declarations, initialize)
		}
	}
	if err := c.expectWords("begin"); err != nil {
		return nil, err
	}
	body, err := c.compileStatements()
	if err == nil && c.acceptWord("exception") {
		body, err = c.compileHandlers(body)
	}
	if err != nil {
		return nil, err
	}
	return func() error {
		for _, initialize := range declarations {
			if err := initialize(); err != nil {
				return addLineNumber(err, line)
			}
		}
		return ignoreJump(body(), jump{target: block})
	}, cmp.Or(c.expectWords("end"), c.skipEndLabel(label))
}

// compileDeclaration returns the action that gives a variable its type and its initial value.
func (c *compiler) compileDeclaration() (action, error) {
	name, err := c.readName()
	switch {
	case err != nil:
		return nil, err
	case c.scope.variables[name] != nil:
		return nil, sqlerror.Newf(pgerrcode.SyntaxError, `duplicate declaration of "%s"`, name)
	case c.isNextWord("alias", "cursor", "refcursor", "scroll", "no"):
		return nil, sqlerror.NewUnsupported("an alias or a cursor in PL/pgSQL")
	}
	declared := &variable{name: name, isConstant: c.acceptWord("constant")}
	// The default cannot refer to the variable.
	defer c.scope.addVariable(declared)
	if c.acceptWord("record") {
		declared.isRecord = true
		if !c.acceptWord(";") {
			return nil, sqlerror.NewUnsupported("a record with an initial value")
		}
		return func() error {
			c.clearRecord(declared)
			return nil
		}, nil
	}
	evaluateType, err := c.compileType()
	if err != nil {
		return nil, err
	}
	if declared.isNotNull = c.acceptWord("not"); declared.isNotNull && !c.acceptWord("null") {
		return nil, c.newSyntaxError()
	}
	evaluateDefault := func() (value, error) { return nullValue, nil }
	if c.acceptWord(":=", "=", "default") {
		evaluateDefault, err = c.compileExpression()
	} else if declared.isNotNull {
		err = sqlerror.Newf(pgerrcode.NullValueNotAllowedDataException, `variable "%s" must have a default value, since it's declared NOT NULL`, name)
	}
	return func() error {
		example, err := evaluateType()
		if err != nil {
			return err
		}
		initial, err := evaluateDefault()
		if err != nil {
			return err
		}
		declared.dataType, declared.hasCollationC = example.Type, example.HasCollationC
		return c.assignValue(reference{variable: declared}, initial)
	}, cmp.Or(err, c.expectWords(";"))
}

// compileType returns a function that gives the declared type and its collation.
func (c *compiler) compileType() (func() (planner.ResultColumn, error), error) {
	text := c.readTextBefore("%", "collate", "not", ":=", "=", "default")
	isCopied := c.acceptWord("%")
	if isCopied && (!c.acceptWord("type") || c.isNextWord("[", "array")) || c.isNextWord("collate") {
		return nil, sqlerror.NewUnsupported("a variable with %ROWTYPE, %TYPE[] or COLLATE")
	}
	if !isCopied {
		evaluate, err := c.compileExpressionText("CAST(NULL AS " + text + ")")
		return func() (planner.ResultColumn, error) {
			example, err := evaluate()
			return planner.ResultColumn{Type: example.dataType}, err
		}, err
	}
	node, err := parser.ParseExpression(text)
	names := syntaxtree.ListNames(node.GetColumnRef().GetFields())
	if len(names) == 0 {
		return nil, cmp.Or(err, c.newSyntaxError())
	}
	if source, isVariable := c.scope.findReference(names); isVariable {
		return func() (planner.ResultColumn, error) {
			scalar, err := source.getScalar()
			if err != nil {
				return planner.ResultColumn{}, err
			}
			return planner.ResultColumn{Type: scalar.dataType, HasCollationC: scalar.hasCollationC}, nil
		}, nil
	}
	for i, name := range names {
		names[i] = parser.QuoteName(name)
	}
	if len(names) > 1 {
		text += " FROM " + strings.Join(names[:len(names)-1], ".")
	}
	query, err := c.compileStaticCommand("SELECT " + text + " LIMIT 0")
	return func() (planner.ResultColumn, error) {
		result, err := query.run(discardRow)
		if err != nil || len(result.Columns) != 1 {
			return planner.ResultColumn{}, cmp.Or[error](err, sqlerror.Newf(pgerrcode.SyntaxError, "%%TYPE names %d columns", len(result.Columns)))
		}
		return result.Columns[0], nil
	}, err
}
