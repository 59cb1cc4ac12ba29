package plpgsql

import (
	"cmp"
	"errors"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

func ignoreJump(err error, ignored jump) error {
	if err != nil && errors.Is(err, ignored) {
		return nil
	}
	return err
}

func (c *compiler) compileIf() (_ action, err error) {
	type branch struct {
		test predicate
		body action
	}
	var branches []branch
	for isElse := false; !isElse && (branches == nil || c.acceptWord("elsif", "elseif") || c.isNextWord("else")); {
		added := branch{test: isAlwaysTrue}
		if isElse = branches != nil && c.acceptWord("else"); !isElse {
			added.test, err = c.compileCondition("then")
			if err := cmp.Or(err, c.expectWords("then")); err != nil {
				return nil, err
			}
		}
		if added.body, err = c.compileStatements(); err != nil {
			return nil, err
		}
		branches = append(branches, added)
	}
	return func() error {
		for _, candidate := range branches {
			if isTrue, err := candidate.test(); err != nil {
				return err
			} else if isTrue {
				return candidate.body()
			}
		}
		return nil
	}, c.expectWords("end", "if", ";")
}

// compileJump compiles {EXIT | CONTINUE} [label] [WHEN condition].
func (c *compiler) compileJump() (_ action, err error) {
	result, label := jump{target: c.scope, isContinue: c.readWord() == "continue"}, ""
	if !c.isNextWord("when", ";") {
		if label, err = c.readName(); err != nil {
			return nil, err
		}
	}
	for result.target != nil && (label == "" && !result.target.isLoop || label != "" && result.target.label != label) {
		result.target = result.target.parent
	}
	if result.target == nil || result.isContinue && !result.target.isLoop {
		return nil, sqlerror.Newf(pgerrcode.SyntaxError, "the EXIT or CONTINUE in line %d of the block has no matching loop", c.getLineNumber())
	}
	test := isAlwaysTrue
	if c.acceptWord("when") {
		test, err = c.compileCondition()
	}
	return func() error {
		if isTrue, err := test(); !isTrue {
			return err
		}
		return result
	}, cmp.Or(err, c.expectWords(";"))
}

// iterator calls body for each iteration of a loop, until that returns an error.
type iterator func(body action) error

func (c *compiler) compileLoop(label string) (_ action, err error) {
	loop, leave := c.enterScope(label, true)
	defer leave()
	var iterate iterator
	setsFound := c.isNextWord("for", "foreach")
	switch {
	case c.acceptWord("foreach"):
		iterate, err = c.compileArrayLoop()
	case !c.acceptWord("for"):
		iterate, err = c.compileWhileLoop()
	case c.isRangeLoopNext():
		iterate, err = c.compileRangeLoop()
	default:
		iterate, err = c.compileQueryLoop()
	}
	if err := cmp.Or(err, c.expectWords("loop")); err != nil {
		return nil, err
	}
	body, err := c.compileStatements()
	return func() error {
		hasIterated := false
		err := iterate(func() error {
			hasIterated = true
			return ignoreJump(body(), jump{loop, true})
		})
		if _, isJump := errors.AsType[jump](err); setsFound && (err == nil || isJump) {
			c.found.datum = types.NewBool(hasIterated)
		}
		return ignoreJump(err, jump{target: loop})
	}, cmp.Or(err, c.expectWords("end", "loop"), c.skipEndLabel(label), c.expectWords(";"))
}

func (c *compiler) compileWhileLoop() (_ iterator, err error) {
	test := isAlwaysTrue
	if c.acceptWord("while") {
		test, err = c.compileCondition("loop")
	}
	return func(body action) error {
		for {
			if isTrue, err := test(); !isTrue {
				return err
			}
			if err := body(); err != nil {
				return err
			}
		}
	}, err
}

func (c *compiler) isRangeLoopNext() bool {
	lookahead := c.tokenStream
	lookahead.readTextBefore("..", "loop")
	return lookahead.isNextWord("..")
}

// compileRangeLoop compiles name IN [REVERSE] first .. last [BY step].
func (c *compiler) compileRangeLoop() (iterator, error) {
	name, err := c.readName()
	if err := cmp.Or(err, c.expectWords("in")); err != nil {
		return nil, err
	}
	direction := int64(1)
	if c.acceptWord("reverse") {
		direction = -1
	}
	var operands []evaluator
	for len(operands) == 0 || len(operands) == 1 && c.acceptWord("..") || len(operands) == 2 && c.acceptWord("by") {
		operand, err := c.compileExpression("..", "by", "loop")
		if err != nil {
			return nil, err
		}
		operands = append(operands, operand)
	}
	counter := c.scope.addVariable(&variable{name: name, value: value{types.Null, types.Int4}})
	return func(body action) error {
		values := [3]int64{2: 1}
		for i, operand := range operands {
			datum, err := c.evaluateAs(operand, types.Int4)
			if err != nil || datum.IsNull() {
				return cmp.Or(err, newNullError("a bound or BY value of FOR loop"))
			}
			values[i] = datum.Int()
		}
		first, last, step := values[0], values[1], values[2]
		if step <= 0 {
			return sqlerror.New(pgerrcode.InvalidParameterValue, "BY value of FOR loop must be greater than zero")
		}
		for current := first; direction*current <= direction*last; current += direction * step {
			counter.datum = types.NewInt(current)
			if err := body(); err != nil {
				return err
			}
		}
		return nil
	}, nil
}

// compileQueryLoop compiles targets IN {query | EXECUTE ...}.
func (c *compiler) compileQueryLoop() (iterator, error) {
	targets, err := c.readTargets()
	if err := cmp.Or(err, c.expectWords("in")); err != nil {
		return nil, err
	}
	var run rowSource
	if c.acceptWord("execute") {
		var command dynamicCommand
		command, err = c.compileDynamicCommand("loop")
		if command.into.targets != nil {
			err = c.newSyntaxError()
		}
		command.isInterleaved = true
		run = command.run
	} else {
		query, err := c.compileStaticCommand(c.readTextBefore("loop"))
		if err != nil {
			return nil, err
		}
		query.IsInterleaved, run = true, query.run
	}
	return func(body action) error {
		result, err := run(func(columns []planner.ResultColumn, row []types.Datum) error {
			if err := c.assignRow(targets, columns, row); err != nil {
				return err
			}
			return body()
		})
		switch {
		case err != nil:
			return err
		case result.Columns == nil:
			return sqlerror.New(pgerrcode.InvalidCursorDefinition, "the statement of a FOR loop returns no rows")
		case result.RowCount == 0:
			return c.assignRow(targets, result.Columns, nil)
		}
		return nil
	}, err
}

// compileArrayLoop compiles target IN ARRAY expression.
func (c *compiler) compileArrayLoop() (iterator, error) {
	target, err := c.readTarget()
	if c.isNextWord("slice", ",") {
		return nil, sqlerror.NewUnsupported("FOREACH with SLICE or several variables")
	}
	if err := cmp.Or(err, c.expectWords("in", "array")); err != nil {
		return nil, err
	}
	evaluate, err := c.compileExpression("loop")
	var array variable
	return func(body action) error {
		result, err := evaluate()
		switch {
		case err != nil || result.datum.IsNull():
			return cmp.Or(err, newNullError("FOREACH expression"))
		case !result.dataType.IsArray:
			return sqlerror.Newf(pgerrcode.DatatypeMismatch, "FOREACH expression must yield an array, not type %s", result.dataType)
		}
		if err := c.storeDatum(&array, result.datum); err != nil {
			return err
		}
		for element := range array.datum.Elements() {
			if err := c.assignValue(target, value{element, result.dataType.Element()}); err != nil {
				return err
			}
			if err := body(); err != nil {
				return err
			}
		}
		return nil
	}, err
}

func newNullError(subject string) error {
	return sqlerror.New(pgerrcode.NullValueNotAllowedDataException, subject+" cannot be null")
}
