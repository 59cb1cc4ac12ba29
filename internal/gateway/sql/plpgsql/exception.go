package plpgsql

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// othersCode stands for WHEN OTHERS, and classSuffix ends the SQLSTATE that stands for a whole class.
const othersCode, classSuffix = "others", "000"

var sqlStatePattern = regexp.MustCompile(`^[0-9A-Z]{5}$`)

// getConditionCodes returns the SQLSTATEs of errors by their names, in lower case and without underscores. pgerrcode only has the inverse.
var getConditionCodes = sync.OnceValue(func() map[string]string {
	const digits, characters = "0123456789", "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	const firstErrorClass = 3
	codes, subclasses := map[string]string{}, listStrings(digits+"P", digits, characters)
	for _, class := range listStrings(characters, characters)[firstErrorClass:] {
		className := pgerrcode.Name(class + classSuffix)
		for i := 0; i < len(subclasses) && className != ""; i++ {
			code := class + subclasses[i]
			// A name that several classes have ends with that of the class.
			name := strings.ToLower(cmp.Or(strings.TrimSuffix(pgerrcode.Name(code), className), pgerrcode.Name(code)))
			if name != "" && codes[name] == "" {
				codes[name] = code
			}
		}
	}
	return codes
})

// listStrings returns all strings whose character i is in alphabets[i].
func listStrings(alphabets ...string) (result []string) {
	if len(alphabets) == 0 {
		return []string{""}
	}
	suffixes := listStrings(alphabets[1:]...)
	for _, first := range alphabets[0] {
		for _, suffix := range suffixes {
			result = append(result, string(first)+suffix)
		}
	}
	return result
}

func findConditionCode(name string) (string, error) {
	if code := getConditionCodes()[strings.ReplaceAll(name, "_", "")]; code != "" {
		return code, nil
	}
	return "", sqlerror.Newf(pgerrcode.UndefinedObject, `unrecognized exception condition "%s"`, name)
}

// readCondition consumes the name of a condition, or SQLSTATE 'code', whose name is the code.
func (c *compiler) readCondition() (name, code string, err error) {
	if c.acceptWord("sqlstate") {
		code, err = c.readString()
		if err == nil && !sqlStatePattern.MatchString(code) {
			err = sqlerror.Newf(pgerrcode.SyntaxError, `invalid SQLSTATE code "%s"`, code)
		}
		return code, code, err
	}
	if name, err = c.readName(); err == nil {
		code, err = findConditionCode(name)
	}
	return name, code, err
}

// handler is WHEN condition [OR ...] THEN statements.
type handler struct {
	codes []string
	body  action
}

func (h handler) matchesCode(code string) bool {
	return slices.ContainsFunc(h.codes, func(handled string) bool {
		if handled == othersCode {
			return code != pgerrcode.QueryCanceled && code != pgerrcode.AssertFailure
		}
		return handled == code || handled == code[:2]+classSuffix
	})
}

// compileHandlers returns body under the handlers that follow EXCEPTION.
func (c *compiler) compileHandlers(body action) (_ action, err error) {
	addText := func(name string) *variable {
		return c.scope.addVariable(&variable{name: name, value: nullValue, isConstant: true})
	}
	block, state, message := c.scope, addText("sqlstate"), addText("sqlerrm")
	var handlers []handler
	for handlers == nil || c.isNextWord("when") {
		var added handler
		for err = c.expectWords("when"); err == nil && (added.codes == nil || c.acceptWord("or")); {
			code := othersCode
			if !c.acceptWord(othersCode) {
				_, code, err = c.readCondition()
			}
			added.codes = append(added.codes, code)
		}
		if err := cmp.Or(err, c.expectWords("then")); err != nil {
			return nil, err
		}
		if added.body, err = c.compileStatements(); err != nil {
			return nil, err
		}
		handlers = append(handlers, added)
	}
	return func() error {
		var pendingJump error
		failure, err := c.host.RunInSavepoint(func() error {
			err := body()
			if _, isJump := errors.AsType[jump](err); isJump {
				pendingJump, err = err, nil
			}
			return err
		})
		if failure == nil || err != nil {
			return cmp.Or(err, pendingJump)
		}
		index := slices.IndexFunc(handlers, func(h handler) bool { return h.matchesCode(failure.Code) })
		if index < 0 {
			return failure
		}
		// PostgreSQL may have run the statement, so the client must learn that it was skipped.
		if failure.Code == pgerrcode.FeatureNotSupported && !slices.Contains(handlers[index].codes, failure.Code) {
			err = c.host.SendNotice("WARNING", failure.WithHint("WHEN OTHERS has caught this error."))
		}
		if err := cmp.Or(err, c.storeDatum(state, types.NewText(failure.Code)), c.storeDatum(message, types.NewText(failure.Message))); err != nil {
			return err
		}
		c.invalidateUndoneLabels(block)
		defer func(outer *sqlerror.Error) { c.handledError = outer }(c.handledError)
		c.handledError = failure
		failureBytes := len(failure.Where)
		for _, field := range errorFields {
			failureBytes += len(*field.locate(failure))
		}
		return c.runRetaining(failureBytes, handlers[index].body)
	}, nil
}

// compileGetDiagnostics compiles [CURRENT | STACKED] DIAGNOSTICS target = item, ...
func (c *compiler) compileGetDiagnostics() (action, error) {
	isStacked := !c.acceptWord("current") && c.acceptWord("stacked")
	if err := c.expectWords("diagnostics"); err != nil {
		return nil, err
	}
	var targets []reference
	var fields []*errorField
	for targets == nil || c.acceptWord(",") {
		target, err := c.readTarget()
		if err != nil || !c.acceptWord("=", ":=") {
			return nil, cmp.Or(err, c.newSyntaxError())
		}
		item := c.readWord()
		field := findErrorField(func(field errorField) bool { return field.diagnosticName == item })
		if isStacked && field == nil || !isStacked && item != "row_count" {
			return nil, sqlerror.NewUnsupported("this use of the diagnostics item " + strings.ToUpper(item))
		}
		targets, fields = append(targets, target), append(fields, field)
	}
	return func() error {
		if isStacked && c.handledError == nil {
			return newNoHandlerError("GET STACKED DIAGNOSTICS")
		}
		for i, target := range targets {
			item := value{types.NewInt(c.rowCount), types.Int8}
			if isStacked {
				item = value{types.NewText(*fields[i].locate(c.handledError)), types.Text}
			}
			if err := c.assignValue(target, item); err != nil {
				return err
			}
		}
		return nil
	}, c.expectWords(";")
}

func newNoHandlerError(statement string) error {
	return sqlerror.New(pgerrcode.StackedDiagnosticsAccessedWithoutActiveHandler, statement+" cannot be used outside an exception handler")
}
