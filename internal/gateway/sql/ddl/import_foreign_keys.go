package ddl

import (
	"context"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// maxValidationCount bounds the passes over an import's foreign keys in one attempt to publish it.
const maxValidationCount = 5

// ImportValidator checks the foreign keys of a table with an import's indexes, at a new snapshot.
//
// A transaction that removes a referenced key locks the rows that refer to it, and so counts as a writer of the empty
// table. Meta therefore refuses either the import's commit, which is then validated again, or that transaction's.
type ImportValidator func(ctx context.Context, imported *catalog.Table) error

// ValidateReplacement makes next replace its table, and checks its foreign keys.
func (t *Transaction) ValidateReplacement(next *catalog.Table) error {
	current, found := t.schema.GetTable(next.GetKey())
	if !found || current.ID != next.ID {
		return newImportTableChangedError(next.Name)
	}
	t.replaceTable(current, next.Clone(), false)
	s := &statement{Transaction: t}
	for _, key := range next.ForeignKeys {
		if _, found := t.schema.GetTable(key.ParentName); !found {
			return newImportTableChangedError(next.Name)
		}
		if err := s.validateForeignKey(next.GetKey(), key.Name, true); err != nil {
			return err
		}
	}
	return nil
}

func (i *Import) checkForeignKeys(ctx context.Context, validate ImportValidator, attemptNumber int) error {
	switch {
	case len(i.Table.ForeignKeys) == 0:
		return nil
	case attemptNumber > maxValidationCount:
		return sqlerror.Newf(pgerrcode.ObjectInUse, `other transactions keep removing keys of the tables that "%s" refers to`, i.Table.Name).
			WithHint("Pause them, and repeat the command within an hour. It resumes with the validation.")
	}
	return validate(ctx, i.Table)
}
