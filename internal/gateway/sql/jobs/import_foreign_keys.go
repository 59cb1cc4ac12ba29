package jobs

import (
	"context"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// maxValidationCount bounds the passes over an import's foreign keys in one attempt to publish it.
const maxValidationCount = 5

// checkForeignKeys precedes each attempt to publish.
//
// A transaction that removes a referenced key locks the rows that refer to it, and so counts as a writer of the empty
// table. Meta therefore refuses either the import's commit, which is then validated again, or that transaction's.
func (i *Import) checkForeignKeys(ctx context.Context, host ImportHost, attemptNumber int) error {
	switch {
	case len(i.Table.ForeignKeys) == 0:
		return nil
	case attemptNumber > maxValidationCount:
		return sqlerror.Newf(pgerrcode.ObjectInUse, `other transactions keep removing keys of the tables that "%s" refers to`, i.Table.Name).
			WithHint("Pause them, and repeat the command within an hour. It resumes with the validation.")
	}
	return host.ValidateImportedTable(ctx, i.Table)
}
