// Package sqlerror defines the error type that carries a SQLSTATE from any layer to the client.
package sqlerror

import (
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
)

// Error is an error with the fields of a PostgreSQL ErrorResponse.
type Error struct {
	// Code is a SQLSTATE, one of the pgerrcode constants.
	Code    string
	Message string
	Detail  string
	Hint    string
	// Position is the 1-based byte offset in the statement text, or 0 if the error has none.
	Position int
	// Where is the context line, such as the line and column of a COPY input.
	Where          string
	TableName      string
	ColumnName     string
	ConstraintName string
	// Routine is the function that reports the error in PostgreSQL. It is set where drivers recognize an error by it.
	Routine string
}

func (e *Error) Error() string { return e.Message }

// New returns an error with the SQLSTATE code.
func New(code, message string) *Error { return &Error{Code: code, Message: message} }

// Newf returns an error with the SQLSTATE code and a formatted message.
//
//nolint:forbidigo // fmt's signature requires the empty interface.
func Newf(code, format string, arguments ...any) *Error {
	return New(code, fmt.Sprintf(format, arguments...))
}

// NewUnsupported returns the 0A000 error that names construct.
func NewUnsupported(construct string) *Error {
	return New(pgerrcode.FeatureNotSupported, construct+" is not supported")
}

// WithDetail returns a copy of e with Detail set.
func (e *Error) WithDetail(detail string) *Error {
	result := *e
	result.Detail = detail
	return &result
}

// WithHint returns a copy of e with Hint set.
func (e *Error) WithHint(hint string) *Error {
	result := *e
	result.Hint = hint
	return &result
}

// Convert returns the *Error in the chain of err, or an internal error with the message of err.
func Convert(err error) *Error {
	if result, ok := errors.AsType[*Error](err); ok {
		return result
	}
	return New(pgerrcode.InternalError, err.Error())
}

// HasCode reports whether err carries the SQLSTATE code.
func HasCode(err error, code string) bool {
	result, ok := errors.AsType[*Error](err)
	return ok && result.Code == code
}
