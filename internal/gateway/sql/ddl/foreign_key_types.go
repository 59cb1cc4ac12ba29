package ddl

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// numberRanks orders the families of numbers by their implicit casts. The integers have rank 0.
var numberRanks = map[types.Kind]int{types.KindNumeric: 1, types.KindFloat4: 2, types.KindFloat8: 2}

// checkKeysAreConvertible refuses, like PostgreSQL, a child whose type has no implicit cast to its parent's. ALTER TABLE
// does not call it, because that is how a dump restores such a key of an existing table.
func checkKeysAreConvertible(references []*catalog.Reference) error {
	for _, reference := range references {
		for i, position := range reference.Columns {
			child, parent := &reference.Child.Columns[position], &reference.Parent.Columns[reference.ParentColumns[i]]
			if numberRanks[child.Type.Kind] > numberRanks[parent.Type.Kind] {
				return sqlerror.Newf(pgerrcode.DatatypeMismatch, `foreign key constraint "%s" cannot convert "%s" of type %s to the type %s of "%s"`,
					reference.Name, child.Name, child.Type, parent.Type, parent.Name)
			}
		}
	}
	return nil
}
