package plan

import (
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// RowLocker takes the row locks of a query. As an expression it is never evaluated: its operands name the
// slots that it reads.
type RowLocker interface {
	expr.Expr
	// MaySkipRows reports whether LockRows passes over the rows that other transactions have locked.
	MaySkipRows() bool
	// LockRows locks the first maxCount of rowCount rows that it does not skip, and returns their indexes. Unless remainingCount is 0,
	// the query takes that many more rows in all, and LockRows may skip some to leave room for later ones that it already holds.
	LockRows(ctx *expr.Context, rowCount int, loadRow func(index int) []types.Datum, maxCount, remainingCount int) ([]int, error)
	// CheckShortResult follows the last row, if LockRows has skipped some and the limit is not reached. Its error ends the query.
	CheckShortResult(ctx *expr.Context) error
}
