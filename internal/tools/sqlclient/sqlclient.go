// Package sqlclient has helpers for the tools that reach a cluster through SQL.
package sqlclient

import (
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// QuoteText returns text as an SQL literal, for the statements that take no parameters.
func QuoteText(text string) string {
	return "'" + strings.ReplaceAll(strings.ToValidUTF8(text, "?"), "'", "''") + "'"
}

// GetSQLState returns the code of a server's error, and "" for any other error.
func GetSQLState(err error) string {
	if cause, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		return cause.Code
	}
	return ""
}

// ExplainError adds the fields of an SQL error that its message lacks, such as the file and line.
func ExplainError(err error) error {
	var fields sqlerror.Error
	if cause, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		fields = sqlerror.Error{Where: cause.Where, Detail: cause.Detail, Hint: cause.Hint}
	} else if cause, isSQLError := errors.AsType[*sqlerror.Error](err); isSQLError {
		fields = *cause
	}
	if fields.Where != "" {
		err = fmt.Errorf("%s: %w", fields.Where, err)
	}
	if fields.Detail != "" {
		err = fmt.Errorf("%w\nDETAIL: %s", err, fields.Detail)
	}
	if fields.Hint != "" {
		err = fmt.Errorf("%w\nHINT: %s", err, fields.Hint)
	}
	return err
}
