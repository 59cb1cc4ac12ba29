package jobs

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
)

// reusedObject is an object of a backup whose place an existing one with the same name takes. A restore never changes it,
// except that it advances a sequence which is behind the backup's.
type reusedObject struct{ saved, existing *catalog.Object }

// selectObjects decides which objects are created and which are reused: an existing schema or role, and anything that a
// single table needs. What only a reused object needs in the backup is left out.
func (r *restoredCatalog) selectObjects(schema *catalog.Catalog) error {
	if r.isPartial {
		r.reuseSharedSequences(schema)
	}
	isVisited := map[uint32]bool{}
	for pendingIDs := r.requiredIDs; len(pendingIDs) > 0; pendingIDs = pendingIDs[1:] {
		object := r.saved.GetObject(pendingIDs[0])
		if object == nil || isVisited[object.ID] || object.IsInTable && (!r.isPartial || object.Dependencies[0].ID == r.tables[0].ID) {
			continue
		}
		isVisited[object.ID] = true
		switch existing := r.findExisting(schema, object); {
		case catalog.IsBuiltIn(object.ID) && r.canReplaceBuiltIn(schema, object.ID):
		case object.IsDropped:
			continue
		case existing != nil && (r.isPartial || !object.Kind.IsInSchema()):
			if err := matchRestoredEnum(object, existing); err != nil {
				return err
			}
			r.reused = append(r.reused, reusedObject{object, existing})
			continue
		}
		if r.isPartial {
			// A sequence may be owned by a table that is not restored.
			object.Dependencies = slices.DeleteFunc(object.Dependencies, func(owner catalog.Dependency) bool { return owner.ID != r.tables[0].ID })
		}
		r.objects = append(r.objects, object)
		pendingIDs = append(pendingIDs, ddl.ListRequirements(r.saved, object)...)
	}
	slices.SortFunc(r.objects, func(a, b *catalog.Object) int { return cmp.Compare(a.ID, b.ID) })
	return nil
}

// reuseSharedSequences lets the serial and identity columns of a single table use the sequences that the restore of
// another table has created for them: those with their names and options that no column owns.
func (r *restoredCatalog) reuseSharedSequences(schema *catalog.Catalog) {
	table := r.tables[0]
	for _, sequence := range table.ListSequenceObjects() {
		column, saved := &table.Columns[sequence.Dependencies[0].Columns[0]], r.saved.GetObject(sequence.ID)
		existing := r.findExisting(schema, saved)
		isShared := slices.ContainsFunc(r.saved.ListTables(), func(other *catalog.Table) bool {
			return other.ID != table.ID && slices.Contains(catalog.ListReferencedIDs(other), saved.ID)
		})
		if isShared && sequence.Name == saved.Name && existing != nil && len(existing.Dependencies) == 0 && haveSameValues(saved.Sequence, existing.Sequence) {
			ddl.RemoveIdentity(column)
			column.SetNextValueDefault(saved)
			r.reused = append(r.reused, reusedObject{saved, existing})
			r.warnings = append(r.warnings, fmt.Sprintf(
				"column %q has a default that calls the existing sequence %s in place of its own sequence, so inserts need USAGE on it", column.Name, catalog.FormatName(saved)))
		}
	}
}

func haveSameValues(a, b *catalog.Sequence) bool {
	firstLow, firstHigh := a.GetBounds()
	secondLow, secondHigh := b.GetBounds()
	return a.Increment == b.Increment && a.Cycles == b.Cycles && firstLow == secondLow && firstHigh == secondHigh
}

// findExisting returns the object of schema that has the name of saved, unless the restore replaces that object.
func (r *restoredCatalog) findExisting(schema *catalog.Catalog, saved *catalog.Object) *catalog.Object {
	existing := schema.FindObject(saved.Kind, catalog.JoinName(saved.Schema, saved.Name))
	if existing != nil && catalog.IsBuiltIn(existing.ID) && r.canReplaceBuiltIn(schema, existing.ID) {
		return nil
	}
	return existing
}

// canReplaceBuiltIn reports whether a built-in object takes its state from the backup. That needs a cluster in which
// it has its initial state, and in which there is no table or role that a change could affect.
func (r *restoredCatalog) canReplaceBuiltIn(schema *catalog.Catalog, id uint32) bool {
	return !r.isPartial && catalog.IsBuiltIn(schema.ListEntries()[0].GetID()) && schema.GetObject(id).HasSameDescriptor(catalog.New(0, nil).GetObject(id))
}

// checkNames fails for a name that the restore would create and schema has.
func (r *restoredCatalog) checkNames(schema *catalog.Catalog) error {
	for _, table := range r.tables {
		if index := slices.IndexFunc(table.ListRelationNames(), schema.HasRelation); index >= 0 {
			return catalog.KindTable.NewDuplicateError(table.ListRelationNames()[index])
		}
	}
	for _, object := range r.objects {
		// Only relations share their names with other kinds.
		isTaken := r.findExisting(schema, object) != nil || object.Kind.IsInSchema() && schema.HasName(object.Kind, catalog.JoinName(object.Schema, object.Name))
		if isTaken && !object.IsDropped {
			return object.Kind.NewDuplicateError(object.Name)
		}
	}
	return nil
}

// reserveReusedObjects returns changes that give each reused object a new version, so that the restore and
// a concurrent DROP cannot both commit. It also gives the restored tables the current labels of reused enums.
func (r *restoredCatalog) reserveReusedObjects(ctx context.Context, transaction *ddl.Transaction) (changes []*metapb.TableChange, err error) {
	schema, definitions := transaction.GetCatalog(), map[uint32]*catalog.Sequence{}
	enums := map[uint32]types.Type{}
	for _, object := range r.reused {
		current := schema.GetObject(object.existing.ID)
		if current == nil || current.GetKey() != object.existing.GetKey() {
			return nil, ddl.NewConcurrentChangeError(object.existing)
		}
		if err := matchRestoredEnum(object.saved, current); err != nil {
			return nil, err
		}
		if current.Kind == catalog.KindType {
			enums[current.GetEnumType().OID()] = current.GetEnumType()
		}
		if current.Sequence != nil {
			definitions[current.ID], err = advanceToSavedSequence(ctx, transaction, current.Sequence, object.saved.Sequence)
		} else {
			var change *metapb.TableChange
			change, err = ddl.NewObjectChange(current, current)
			changes = append(changes, change)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, table := range r.tables {
		catalog.ReplaceEnums(table, enums)
	}
	sequenceChanges, err := ddl.EncodeSequenceChanges(schema, definitions, nil)
	return append(changes, sequenceChanges...), err
}

// advanceToSavedSequence returns the definition with which current gives no value that saved, from a backup, has passed.
func advanceToSavedSequence(ctx context.Context, transaction *ddl.Transaction, current, saved *catalog.Sequence) (*catalog.Sequence, error) {
	if current.Cycles || (current.Increment > 0) != (saved.Increment > 0) {
		return current, nil
	}
	last := saved.First
	if !saved.SkipsFirst {
		if last -= int64(cmp.Compare(saved.Increment, 0)); (last < saved.First) != (saved.Increment > 0) {
			// No bigint precedes the first value.
			return current, nil
		}
	}
	return transaction.AdvanceSequence(ctx, current, last)
}

// listDifferingObjects returns warnings about what differs from the backup, such as the privileges or settings of the reused
// schemas and roles of a full restore. It must follow assignRestoredIDs.
func (r *restoredCatalog) listDifferingObjects() []string {
	warnings := slices.Clone(r.warnings)
	for _, object := range r.reused {
		if !r.isPartial && !object.saved.HasSameDescriptor(object.existing) {
			warnings = append(warnings, catalog.DescribeEntry(object.existing)+" already exists and is unchanged, although its properties differ in the backup")
		}
	}
	return warnings
}

// matchRestoredEnum verifies that the values of an enum in a backup mean the same in an existing one.
func matchRestoredEnum(saved, existing *catalog.Object) error {
	for _, member := range saved.EnumMembers {
		if !slices.Contains(existing.EnumMembers, member) {
			return sqlerror.Newf(pgerrcode.DatatypeMismatch, `label "%s" of type "%s" differs from that in the backup`, member.Label, saved.Name).
				WithHint("Rename the existing type, so that the restore creates its own.")
		}
	}
	return nil
}
