package ddl

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/foreignkey"
)

// numberRanks orders the families of numbers by their implicit casts. The integers have rank 0.
var numberRanks = map[types.Kind]int{types.KindNumeric: 1, types.KindFloat4: 2, types.KindFloat8: 2}

// checkKeyIsConvertible refuses, like PostgreSQL, a child whose type has no implicit cast to its parent's. Earlier releases
// accepted such a key, so a dump may have one.
func (s *statement) checkKeyIsConvertible(childTable, parentTable *catalog.Table, key *catalog.ForeignKey) error {
	for i, position := range key.Columns {
		child, parent := &childTable.Columns[position], &parentTable.Columns[key.ParentColumns[i]]
		if numberRanks[child.Type.Kind] > numberRanks[parent.Type.Kind] && !s.isInDumpMode() {
			return sqlerror.Newf(pgerrcode.DatatypeMismatch, `foreign key constraint "%s" cannot convert "%s" of type %s to the type %s of "%s"`,
				key.Name, child.Name, child.Type, parent.Type, parent.Name)
		}
	}
	return nil
}

// listRoundedColumns returns the child's columns that are rounded to real before they are compared with the parent's.
func listRoundedColumns(reference *catalog.Reference) (positions []int) {
	for i, position := range reference.Columns {
		if foreignkey.IsRoundedToReal(reference, i) {
			positions = append(positions, position)
		}
	}
	return positions
}

// revalidateForeignKeys follows a change of types that keeps all values. It checks the rows of each valid key among previous,
// which predates the change, whose columns now compare differently.
func (s *statement) revalidateForeignKeys(previous []*catalog.Reference) error {
	for _, earlier := range previous {
		// Another session can drop or rename a child while the change waits for its lock.
		current := s.schema.FindReference(earlier)
		if current == nil || current.IsNotValid || slices.Equal(listRoundedColumns(earlier), listRoundedColumns(current)) {
			continue
		}
		s.replaceTable(current.Child, current.Child.Clone(), false)
		parent, _ := s.schema.GetTable(current.ParentName)
		s.replaceParent(parent)
		if err := s.validateForeignKey(current.Child.GetKey(), current.Name, false); err != nil {
			return err
		}
	}
	return nil
}
