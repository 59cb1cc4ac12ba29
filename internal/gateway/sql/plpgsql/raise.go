package plpgsql

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
)

// errorField is a field of an error, with its names in RAISE ... USING and in GET STACKED DIAGNOSTICS.
type errorField struct {
	optionName, diagnosticName string
	locate                     func(*sqlerror.Error) *string
}

var errorFields = []errorField{
	{"errcode", "returned_sqlstate", func(e *sqlerror.Error) *string { return &e.Code }},
	{"message", "message_text", func(e *sqlerror.Error) *string { return &e.Message }},
	{"detail", "pg_exception_detail", func(e *sqlerror.Error) *string { return &e.Detail }},
	{"hint", "pg_exception_hint", func(e *sqlerror.Error) *string { return &e.Hint }},
	{"table", "table_name", func(e *sqlerror.Error) *string { return &e.TableName }},
	{"column", "column_name", func(e *sqlerror.Error) *string { return &e.ColumnName }},
	{"constraint", "constraint_name", func(e *sqlerror.Error) *string { return &e.ConstraintName }},
}

func findErrorField(isMatch func(errorField) bool) *errorField {
	if index := slices.IndexFunc(errorFields, isMatch); index >= 0 {
		return &errorFields[index]
	}
	return nil
}

// raiseStatement is RAISE with its parameters.
type raiseStatement struct {
	severity            string
	conditionName, code string
	// The message is literals, with one of arguments between each two.
	literals  []string
	arguments []evaluator
	options   []raiseOption
}

type raiseOption struct {
	*errorField
	evaluate evaluator
}

const exceptionSeverity = "EXCEPTION"

func (c *compiler) compileRaise() (_ action, err error) {
	if c.acceptWord(";") {
		return func() error {
			if c.handledError == nil {
				return newNoHandlerError("RAISE without parameters")
			}
			return c.handledError
		}, nil
	}
	raise := &raiseStatement{severity: exceptionSeverity}
	if c.isNextWord("debug", "log", "info", "notice", "warning", "exception") {
		raise.severity = strings.ToUpper(c.readWord())
	}
	if c.isStringNext() {
		err = c.readMessage(raise)
	} else if !c.isNextWord("using") {
		raise.conditionName, raise.code, err = c.readCondition()
	}
	for separator := "using"; err == nil && c.acceptWord(separator); separator = "," {
		name := c.readWord()
		option := raiseOption{errorField: findErrorField(func(field errorField) bool { return field.optionName == name })}
		if name == "datatype" || name == "schema" {
			return nil, sqlerror.NewUnsupported("the RAISE option " + strings.ToUpper(name))
		} else if option.errorField == nil || !c.acceptWord("=", ":=") {
			return nil, c.newSyntaxError()
		}
		option.evaluate, err = c.compileExpression(",")
		raise.options = append(raise.options, option)
	}
	return func() error { return c.runRaise(raise) }, cmp.Or(err, c.expectWords(";"))
}

// readMessage consumes a format string and its arguments.
func (c *compiler) readMessage(raise *raiseStatement) error {
	format, err := c.readString()
	// No string has a zero byte.
	for literal := range strings.SplitSeq(strings.ReplaceAll(format, "%%", "\x00"), "%") {
		raise.literals = append(raise.literals, strings.ReplaceAll(literal, "\x00", "%"))
	}
	for err == nil && c.acceptWord(",") {
		var argument evaluator
		argument, err = c.compileExpression(",", "using")
		raise.arguments = append(raise.arguments, argument)
	}
	if err == nil && len(raise.arguments) != len(raise.literals)-1 {
		return sqlerror.Newf(pgerrcode.SyntaxError, "RAISE has %d parameters, but its format needs %d", len(raise.arguments), len(raise.literals)-1)
	}
	return err
}

func (c *compiler) formatMessage(raise *raiseStatement) (string, error) {
	var message strings.Builder
	for i, literal := range raise.literals {
		message.WriteString(literal)
		if i == len(raise.arguments) {
			break
		}
		text, err := c.evaluateOptionalText(raise.arguments[i], "<NULL>")
		if err != nil {
			return "", err
		}
		if message.Len()+len(text) > parser.MaxTextBytes {
			return "", sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "the message of RAISE exceeds %d bytes", parser.MaxTextBytes)
		}
		message.WriteString(text)
	}
	return message.String(), nil
}

func (c *compiler) evaluateOptionalText(evaluate evaluator, nullText string) (string, error) {
	result, err := evaluate()
	if err != nil || result.datum.IsNull() {
		return nullText, err
	}
	return c.formatValue(result)
}

func (c *compiler) runRaise(raise *raiseStatement) error {
	message, err := c.formatMessage(raise)
	if err != nil {
		return err
	}
	raised := sqlerror.New(raise.code, message)
	for _, option := range raise.options {
		field := option.locate(raised)
		if *field != "" {
			return sqlerror.New(pgerrcode.SyntaxError, "RAISE option already specified: "+strings.ToUpper(option.optionName))
		}
		if *field, err = c.evaluateText(option.evaluate, "RAISE statement option"); err != nil {
			return err
		}
	}
	if raised.Code == "" || raised.Code == pgerrcode.SuccessfulCompletion {
		defaultCodes := map[string]string{exceptionSeverity: pgerrcode.RaiseException, "WARNING": pgerrcode.Warning}
		raised.Code = cmp.Or(defaultCodes[raise.severity], pgerrcode.SuccessfulCompletion)
	}
	if raise.literals == nil {
		raised.Message = cmp.Or(raised.Message, raise.conditionName, raised.Code)
	}
	if !sqlStatePattern.MatchString(raised.Code) {
		if raised.Code, err = findConditionCode(raised.Code); err != nil {
			return err
		}
	}
	if raise.severity == exceptionSeverity {
		return raised
	}
	return c.host.SendNotice(raise.severity, raised)
}

// compileAssert compiles condition [, message].
func (c *compiler) compileAssert() (action, error) {
	test, err := c.compileCondition(",")
	evaluateMessage := func() (value, error) { return nullValue, nil }
	if err == nil && c.acceptWord(",") {
		evaluateMessage, err = c.compileExpression()
	}
	return func() error {
		if isTrue, err := test(); isTrue || err != nil {
			return err
		}
		message, err := c.evaluateOptionalText(evaluateMessage, "assertion failed")
		return cmp.Or[error](err, sqlerror.New(pgerrcode.AssertFailure, message))
	}, cmp.Or(err, c.expectWords(";"))
}
