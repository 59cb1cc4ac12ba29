package foreignkey

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// constraintMode is an effect of SET CONSTRAINTS. reference is nil for ALL.
type constraintMode struct {
	reference  *catalog.Reference
	isDeferred bool
}

func (m constraintMode) appliesTo(reference *catalog.Reference) bool {
	return m.reference == nil || m.reference.Child.ID == reference.Child.ID && m.reference.Name == reference.Name
}

func (q *Queue) isDeferred(b *batch) bool {
	if !b.IsDeferrable || b.getAction() != catalog.NoAction {
		return false
	}
	for _, mode := range slices.Backward(q.modes) {
		if mode.appliesTo(b.Reference) {
			return mode.isDeferred
		}
	}
	return b.IsInitiallyDeferred
}

// FollowRenames precedes the changes that are recorded under schema. It also forgets the modes of dropped constraints.
func (q *Queue) FollowRenames(schema *catalog.Catalog) {
	var modes []constraintMode
	for _, mode := range q.modes {
		if mode.reference == nil {
			modes = append(modes, mode)
		} else if current := schema.FindReference(mode.reference); current != nil {
			modes = append(modes, constraintMode{current, mode.isDeferred})
		}
	}
	q.modes = modes
}

// FollowSchemaChange follows the transaction's own schema statement, which FollowRenames must precede. It matches by name,
// so that no mode passes to another key with the same definition. newName is "" unless the statement is a rename.
// isNew identifies the keys that the statement has added, which may have the names of those that it has dropped.
func (q *Queue) FollowSchemaChange(schema *catalog.Catalog, newName string, isNew func(*catalog.Reference) bool) {
	q.discardDroppedChecks(schema, isNew)
	var modes []constraintMode
	for _, mode := range q.modes {
		if mode.reference == nil {
			modes = append(modes, mode)
		} else if child, isTable := schema.GetEntry(mode.reference.Child.ID).(*catalog.Table); isTable {
			key := cmp.Or(child.FindForeignKey(mode.reference.Name), child.FindForeignKey(newName))
			for _, reference := range schema.ListReferences(child.GetKey()) {
				if reference.ForeignKey == key && !isNew(reference) {
					modes = append(modes, constraintMode{reference, mode.isDeferred})
				}
			}
		}
	}
	q.modes = modes
}

func (q *Queue) setModes(schema *catalog.Catalog, names []string, isDeferred bool) error {
	if len(names) == 0 {
		q.modes = []constraintMode{{isDeferred: isDeferred}}
		return nil
	}
	// This also copies the modes, which savepoints share.
	q.FollowRenames(schema)
	for _, name := range names {
		if err := checkConstraintName(schema, name, isDeferred); err != nil {
			return err
		}
		q.modes = slices.DeleteFunc(q.modes, func(mode constraintMode) bool { return mode.reference != nil && mode.reference.Name == name })
		for _, table := range schema.ListTables() {
			for _, reference := range schema.ListReferences(table.GetKey()) {
				if reference.Child.ID == table.ID && reference.Name == name {
					q.modes = append(q.modes, constraintMode{reference, isDeferred})
				}
			}
		}
	}
	return nil
}

func checkConstraintName(schema *catalog.Catalog, name string, isDeferred bool) error {
	err := sqlerror.Newf(pgerrcode.UndefinedObject, `constraint "%s" does not exist`, name)
	for _, table := range schema.ListTables() {
		key, index := table.FindForeignKey(name), table.FindIndex(name)
		if key == nil && table.FindCheck(name) == nil && (index == nil || !index.IsConstraint) {
			continue
		}
		if !isDeferred || key != nil && key.IsDeferrable {
			return nil
		}
		err = sqlerror.Newf(pgerrcode.WrongObjectType, `constraint "%s" is not deferrable`, name)
	}
	return err
}
