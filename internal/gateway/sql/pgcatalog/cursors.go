package pgcatalog

import (
	"time"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Cursor is a cursor or named portal of the session.
type Cursor struct {
	Name, Statement string
	IsHoldable      bool
	OpenTime        time.Time
}

var cursorsRelation = newSessionRelation("name text, statement text, is_holdable bool, is_binary bool f, is_scrollable bool f, creation_time timestamptz",
	func(ctx *expr.Context) ([]Cursor, error) { return ctx.Session.(Source).ListCursors(), nil },
	func(c Cursor) row {
		return row{
			"name": types.NewText(c.Name), "statement": types.NewText(c.Statement),
			"is_holdable": types.NewBool(c.IsHoldable), "creation_time": newTime(c.OpenTime.UnixMicro()),
		}
	})
