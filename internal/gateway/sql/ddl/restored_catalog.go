package ddl

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/settings"
)

// restoredCatalog is what a restore adds to the catalog.
type restoredCatalog struct {
	tables  []*catalog.Table
	objects []objectChange
	// isPartial reports that objects has only what one table needs.
	isPartial   bool
	omittedKeys []backup.ForeignKey
	settings    map[string]string
}

func selectRestoredEntries(manifest *bulkpb.Manifest, tableName, newTableName string) (*restoredCatalog, error) {
	if newTableName != "" && (tableName == "" || len(newTableName) > maxNameBytes) {
		return nil, sqlerror.Newf(pgerrcode.InvalidParameterValue, "a new table name needs one table to restore, and has at most %d bytes", maxNameBytes)
	}
	saved, err := decodeManifest(manifest)
	if err != nil {
		return nil, err
	}
	restored := &restoredCatalog{tables: saved.ListTables(), settings: manifest.DatabaseSettings}
	var requiredIDs []uint32
	if tableName != "" {
		table, isFound := saved.GetTable(tableName)
		if !isFound {
			return nil, sqlerror.Newf(pgerrcode.UndefinedTable, `the backup has no table "%s"`, tableName)
		}
		restored = &restoredCatalog{tables: []*catalog.Table{table}, isPartial: true}
		for _, key := range keepOwnForeignKeys(table, cmp.Or(newTableName, table.Name)) {
			reference := &catalog.Reference{ForeignKey: &key, Child: table}
			reference.Parent, _ = saved.GetTable(key.ParentName)
			restored.omittedKeys = append(restored.omittedKeys, backup.ForeignKey{
				TableName: []string{table.GetSchemaName(), table.Name}, Name: key.Name, Definition: reference.FormatConstraint(saved), IsNotValid: key.IsNotValid,
			})
		}
		requiredIDs = listRequiredIDs(saved, table)
		if newTableName != "" {
			renameRestoredTable(table, newTableName)
		}
	}
	for i := 0; i < len(requiredIDs); i++ {
		if object := saved.GetObject(requiredIDs[i]); object != nil && !slices.Contains(requiredIDs[:i], object.ID) {
			requiredIDs = append(requiredIDs, listRequiredIDs(saved, object)...)
		}
	}
	if !restored.isPartial {
		requiredIDs = manifest.DescriptorIds
	}
	slices.Sort(requiredIDs)
	for _, id := range slices.Compact(requiredIDs) {
		object := saved.GetObject(id)
		if object == nil || object.IsInTable && object.Dependencies[0].ID == restored.tables[0].ID {
			continue
		}
		if restored.isPartial {
			// A sequence may be owned by a table that is not restored.
			object.Dependencies = slices.DeleteFunc(object.Dependencies, func(owner catalog.Dependency) bool { return owner.ID != restored.tables[0].ID })
		}
		restored.objects = append(restored.objects, objectChange{working: object})
	}
	return restored, nil
}

func decodeManifest(manifest *bulkpb.Manifest) (*catalog.Catalog, error) {
	entries := make([]catalog.Entry, len(manifest.Descriptors))
	for i, descriptor := range manifest.Descriptors {
		id := math.MaxInt32 - uint32(i)
		if i < len(manifest.DescriptorIds) {
			id = manifest.DescriptorIds[i]
		}
		entry, err := catalog.DecodeEntry(id, 0, descriptor)
		if err != nil {
			return nil, err
		}
		if table, isTable := entry.(*catalog.Table); isTable {
			// Their timestamp belongs to another commit order. Gateways sample the table anew.
			table.Statistics = nil
		}
		entries[i] = entry
	}
	return catalog.NewFromEntries(0, entries), nil
}

// renameRestoredTable also renames the indexes and sequences, so that the table can exist beside the original.
func renameRestoredTable(table *catalog.Table, name string) {
	const maxSuffixBytes = maxNameBytes / 2
	isTaken := func(candidate string) bool { return candidate == name || table.FindIndex(candidate) != nil }
	for _, index := range table.Indexes {
		suffix := strings.TrimPrefix(index.Name, table.Name+"_")
		index.Name = chooseName([]string{name}, strings.ToValidUTF8(suffix[max(len(suffix)-maxSuffixBytes, 0):], ""), isTaken)
	}
	for position := range table.Columns {
		table.Columns[position].SequenceObject.Name = ""
	}
	table.Name = name
}

// matchExistingNames fails early for a name that the commit would find taken. An existing schema or role, and
// anything that a single table needs, is used as it is. The result maps the IDs of those in the backup to their own.
func (r *restoredCatalog) matchExistingNames(schema *catalog.Catalog) (map[uint32]uint32, error) {
	for _, table := range r.tables {
		if index := slices.IndexFunc(table.ListRelationNames(), schema.HasRelation); index >= 0 {
			return nil, newDuplicateRelationError(table.ListRelationNames()[index])
		}
	}
	existingIDs := map[uint32]uint32{}
	for i, change := range r.objects {
		saved := change.working
		switch existing := schema.FindObject(saved.Kind, catalog.JoinName(saved.Schema, saved.Name)); {
		case catalog.IsBuiltIn(saved.ID) && !r.isPartial && !saved.IsDropped && schema.GetObject(saved.ID).Name == saved.Name:
			r.objects[i].committed = schema.GetObject(saved.ID)
		case saved.IsDropped:
			r.objects[i] = objectChange{schema.GetObject(saved.ID), schema.GetObject(saved.ID)}
		case existing != nil && (r.isPartial || !saved.Kind.IsInSchema()):
			if err := matchRestoredEnum(saved, existing); err != nil {
				return nil, err
			}
			existingIDs[saved.ID] = existing.ID
			r.objects[i] = objectChange{existing, existing}
		case schema.HasName(saved.Kind, catalog.JoinName(saved.Schema, saved.Name)):
			return nil, saved.Kind.NewDuplicateError(saved.Name)
		}
	}
	r.objects = slices.DeleteFunc(r.objects, func(change objectChange) bool { return change.committed != nil && change.committed.IsInTable })
	return existingIDs, nil
}

// assignRestoredIDs gives the restored entries IDs of this cluster, and maps their old index IDs to the new ones. An index
// keeps its ID if the cluster has never used it, because its files can then be attached without being rewritten.
func (m *Manager) assignRestoredIDs(ctx context.Context, schema *catalog.Catalog, restored *restoredCatalog) (map[uint32]uint32, error) {
	savedEnumOIDs := restored.listEnumOIDs()
	newIDs, err := restored.matchExistingNames(schema)
	if err != nil {
		return nil, err
	}
	var entries []catalog.Entry
	var replacedIDs []*uint32
	indexesByOldID := map[uint32]*catalog.Index{}
	var highestID uint64
	for _, table := range restored.tables {
		entries, replacedIDs = append(entries, table), append(replacedIDs, &table.ID)
		for _, index := range table.Indexes {
			indexesByOldID[index.ID] = index
			highestID = max(highestID, uint64(index.ID))
		}
	}
	for _, change := range restored.objects {
		if change.committed == nil {
			replacedIDs = append(replacedIDs, &change.working.ID)
		}
		if change.committed != change.working {
			entries = append(entries, change.working)
		}
	}
	for _, entry := range entries {
		for _, sequence := range listSequences(entry) {
			// A sequence may have the ID of its counter. References then follow the sequence, which is renumbered later.
			replacedIDs = slices.Insert(replacedIDs, 0, &sequence.CounterID)
		}
	}
	for _, table := range restored.tables {
		for position := range table.Columns {
			if id := &table.Columns[position].SequenceObject.ID; *id != 0 {
				replacedIDs = append(replacedIDs, id)
			}
		}
	}
	firstUnusedID, err := m.client.ReserveCounter(ctx, idCounterName, 0)
	if err == nil && firstUnusedID <= highestID {
		firstUnusedID, err = m.client.ReserveCounter(ctx, idCounterName, highestID-firstUnusedID+1)
	}
	if err != nil {
		return nil, err
	}
	for _, index := range indexesByOldID {
		if uint64(index.ID) < firstUnusedID {
			replacedIDs = append(replacedIDs, &index.ID)
		}
	}
	freshIDs, err := m.reserveIDs(ctx, len(replacedIDs))
	for i, id := range replacedIDs {
		newIDs[*id] = freshIDs[i]
		*id = freshIDs[i]
	}
	enums := map[uint32]types.Type{}
	for index, oid := range savedEnumOIDs {
		enums[oid] = restored.objects[index].working.GetEnumType()
	}
	for _, entry := range entries {
		catalog.ReplaceEnums(entry, enums)
		entry.VisitReferences(func(id *uint32) { *id = cmp.Or(newIDs[*id], *id) })
	}
	newIndexIDs := map[uint32]uint32{}
	for oldID, index := range indexesByOldID {
		newIndexIDs[oldID] = index.ID
	}
	return newIndexIDs, err
}

// buildChange creates the entries, and merges the settings into those of snapshot. It returns nil if there are none.
func (r *restoredCatalog) buildChange(snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
	change := &metapb.CatalogChange{}
	var errs error
	for _, table := range r.tables {
		created, err := newTableChange(nil, table, false)
		change.Tables, errs = append(change.Tables, created), errors.Join(errs, err)
	}
	for _, object := range r.objects {
		created, err := object.encode()
		change.Tables, errs = append(change.Tables, created), errors.Join(errs, err)
	}
	if len(r.settings) > 0 {
		current := snapshot.Catalog.GetSettings()
		values, err := settings.MergeDefaults(current.Values, r.settings)
		change.Settings, errs = &metapb.DatabaseSettings{Version: current.Version + 1, Values: values}, errors.Join(errs, err)
	} else if len(change.Tables) == 0 {
		return nil, nil
	}
	return change, errs
}
