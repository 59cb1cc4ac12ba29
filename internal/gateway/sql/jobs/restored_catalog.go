package jobs

import (
	"cmp"
	"context"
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
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/sequence"
	"ordex.invalid/ordex.git/internal/gateway/sql/settings"
)

// restoredCatalog is what a restore adds to the catalog.
type restoredCatalog struct {
	saved  *catalog.Catalog
	tables []*catalog.Table
	// objects are created, or replace the built-in objects of an empty cluster.
	objects []*catalog.Object
	reused  []reusedObject
	// requiredIDs are the objects of saved from which selectObjects starts.
	requiredIDs []uint32
	// isPartial reports that only one table, and what it needs, is restored.
	isPartial bool
	// isRenamed reports that this table has a new name.
	isRenamed bool
	// isContinuous reports that the source is a continuous backup.
	isContinuous bool
	omittedKeys  []backup.ForeignKey
	settings     map[string]string
	warnings     []string
}

func selectRestoredEntries(manifest *bulkpb.Manifest, tableName, newTableName string) (*restoredCatalog, error) {
	saved, err := decodeManifest(manifest)
	if err != nil {
		return nil, err
	}
	// The foreign keys that the client adds must mean the same under any search path.
	saved.SearchPath = nil
	if tableName == "" && newTableName == "" {
		restored := &restoredCatalog{saved: saved, tables: saved.ListTables(), settings: manifest.DatabaseSettings}
		restored.requiredIDs = slices.Clone(manifest.DescriptorIds)
		for _, table := range restored.tables {
			restored.requiredIDs = append(restored.requiredIDs, ddl.ListRequirements(saved, table)...)
		}
		return restored, nil
	}
	if tableName == "" {
		return nil, sqlerror.New(pgerrcode.InvalidParameterValue, "a new table name needs one table to restore")
	}
	// A table may have "public." in its own name.
	table, isFound := saved.GetTable(tableName)
	if !isFound {
		table, isFound = saved.GetTable(strings.TrimPrefix(tableName, catalog.PublicSchemaName+"."))
	}
	if !isFound {
		return nil, sqlerror.Newf(pgerrcode.UndefinedTable, `the backup has no table "%s"`, tableName)
	}
	if err := table.CheckNotMaterialized("separately restore"); err != nil {
		return nil, err
	}
	newTableName = strings.TrimPrefix(newTableName, table.GetSchemaName()+".")
	if len(newTableName) > catalog.MaxNameBytes || strings.Contains(newTableName, ".") {
		return nil, sqlerror.Newf(pgerrcode.InvalidParameterValue, `the new table name "%s" must have at most %d bytes, and no other schema than "%s"`,
			newTableName, catalog.MaxNameBytes, table.GetSchemaName())
	}
	restored := &restoredCatalog{saved: saved, tables: []*catalog.Table{table}, isPartial: true, requiredIDs: ddl.ListRequirements(saved, table)}
	for _, key := range keepOwnForeignKeys(table, cmp.Or(newTableName, table.Name)) {
		reference := &catalog.Reference{ForeignKey: &key, Child: table}
		reference.Parent, _ = saved.GetTable(key.ParentName)
		restored.omittedKeys = append(restored.omittedKeys, backup.ForeignKey{
			TableName: []string{table.GetSchemaName(), table.Name}, Name: key.Name, Definition: reference.FormatConstraint(saved), IsNotValid: key.IsNotValid,
			Comment: key.Comment,
		})
	}
	if restored.isRenamed = newTableName != "" && newTableName != table.Name; restored.isRenamed {
		renameRestoredTable(table, newTableName)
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
	for _, builtIn := range catalog.New(0, nil).ListObjects() {
		if !slices.Contains(manifest.DescriptorIds, builtIn.ID) {
			// A restore edits its objects, and all catalogs share these.
			clone := builtIn.Clone()
			clone.Grants = slices.Clone(clone.Grants)
			entries = append(entries, clone)
		}
	}
	saved := catalog.NewFromEntries(0, entries)
	planner.MigrateCatalog(saved)
	return saved, nil
}

// renameRestoredTable also renames the indexes and sequences, so that the table can exist beside the original.
func renameRestoredTable(table *catalog.Table, name string) {
	const maxSuffixBytes = catalog.MaxNameBytes / 2
	isTaken := func(candidate string) bool {
		return candidate == name || table.FindIndex(candidate) != nil || table.HasConstraintName(candidate)
	}
	for _, index := range table.Indexes {
		suffix := strings.TrimPrefix(index.Name, table.Name+"_")
		index.Name = ddl.ChooseName([]string{name}, strings.ToValidUTF8(suffix[max(len(suffix)-maxSuffixBytes, 0):], ""), isTaken)
	}
	table.Name = name
	var sequenceNames []string
	for position := range table.Columns {
		if column := &table.Columns[position]; column.HasVisibleSequence() {
			column.SequenceObject.Name = ""
			chosen := ddl.ChooseName([]string{name, column.Name}, "seq", func(candidate string) bool {
				return isTaken(candidate) || slices.Contains(sequenceNames, candidate)
			})
			if chosen != table.GetSequenceName(position) {
				column.SequenceObject.Name = chosen
			}
			sequenceNames = append(sequenceNames, chosen)
		}
	}
}

// checkNewName is checkTypeNamespace for a renamed table, beside the enums of schema and those that are restored with it.
func (r *restoredCatalog) checkNewName(schema *catalog.Catalog) error {
	if !r.isRenamed {
		return nil
	}
	table := r.tables[0]
	if schema.HasName(catalog.KindType, table.GetKey()) || slices.ContainsFunc(r.objects, func(object *catalog.Object) bool {
		return object.Kind == catalog.KindType && object.Schema == table.Schema && object.Name == table.Name
	}) {
		return catalog.KindType.NewDuplicateError(table.Name)
	}
	return nil
}

// assignRestoredIDs gives the restored entries IDs of this cluster, and maps their old index IDs to the new ones. An index
// keeps its ID if the cluster has never used it, because its files can then be attached without being rewritten.
func (m *Manager) assignRestoredIDs(ctx context.Context, schema *catalog.Catalog, restored *restoredCatalog) (map[uint32]uint32, error) {
	if err := cmp.Or(restored.selectObjects(schema), restored.checkNames(schema), restored.checkNewName(schema)); err != nil {
		return nil, err
	}
	newIDs := map[uint32]uint32{}
	// enumsByOID has the object that takes the place of each enum in the backup.
	enumsByOID := map[uint32]*catalog.Object{}
	for _, object := range restored.reused {
		newIDs[object.saved.ID] = object.existing.ID
		if object.saved.Kind == catalog.KindType {
			enumsByOID[object.saved.GetEnumType().OID()] = object.existing
		}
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
	for _, object := range restored.objects {
		entries = append(entries, object)
		if !catalog.IsBuiltIn(object.ID) || !restored.canReplaceBuiltIn(schema, object.ID) {
			replacedIDs = append(replacedIDs, &object.ID)
		}
		if object.Kind == catalog.KindType {
			enumsByOID[object.GetEnumType().OID()] = object
		}
	}
	for _, entry := range entries {
		if err := m.schemas.CheckRestoredFormat(entry); err != nil {
			return nil, err
		}
		for _, held := range catalog.ListHeldSequences(entry) {
			if restored.isContinuous {
				sequence.SkipLostValues(held)
			}
			// A sequence may have the ID of its counter. References then follow the sequence, which is renumbered later.
			replacedIDs = slices.Insert(replacedIDs, 0, &held.CounterID)
		}
	}
	for _, table := range restored.tables {
		for position := range table.Columns {
			if id := &table.Columns[position].SequenceObject.ID; *id != 0 {
				replacedIDs = append(replacedIDs, id)
			}
		}
	}
	firstUnusedID, err := m.client.ReserveCounter(ctx, ddl.IDCounterName, 0)
	if err == nil && firstUnusedID <= highestID {
		firstUnusedID, err = m.client.ReserveCounter(ctx, ddl.IDCounterName, highestID-firstUnusedID+1)
	}
	if err != nil {
		return nil, err
	}
	for _, index := range indexesByOldID {
		if uint64(index.ID) < firstUnusedID {
			replacedIDs = append(replacedIDs, &index.ID)
		}
	}
	freshIDs, err := m.schemas.ReserveIDs(ctx, len(replacedIDs))
	if err != nil {
		return nil, err
	}
	for i, id := range replacedIDs {
		newIDs[*id] = freshIDs[i]
		*id = freshIDs[i]
	}
	enums := map[uint32]types.Type{}
	for oid, enum := range enumsByOID {
		enums[oid] = enum.GetEnumType()
	}
	replaceID := func(id *uint32) { *id = cmp.Or(newIDs[*id], *id) }
	for _, entry := range entries {
		catalog.ReplaceEnums(entry, enums)
		entry.VisitReferences(replaceID)
		catalog.ReplaceDefinitionIDs(entry, newIDs)
		m.schemas.ChooseFormat(entry)
	}
	for _, object := range restored.reused {
		object.saved.VisitReferences(replaceID)
	}
	newIndexIDs := map[uint32]uint32{}
	for oldID, index := range indexesByOldID {
		newIndexIDs[oldID] = index.ID
	}
	return newIndexIDs, nil
}

// buildChange creates the entries, and merges the settings into those of snapshot. It returns nil if there are none.
func (r *restoredCatalog) buildChange(ctx context.Context, transaction *ddl.Transaction, snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
	schema := transaction.GetCatalog()
	reservations, err := r.reserveReusedObjects(ctx, transaction)
	errs := cmp.Or(err, r.checkNames(schema), r.checkNewName(schema))
	change := &metapb.CatalogChange{Tables: reservations}
	transaction.AddCounterChanges(change)
	for _, table := range r.tables {
		created, err := ddl.NewTableChange(nil, table, false)
		change.Tables, errs = append(change.Tables, created), cmp.Or(errs, err)
	}
	for _, object := range r.objects {
		if catalog.IsBuiltIn(object.ID) && !r.canReplaceBuiltIn(schema, object.ID) {
			return nil, ddl.NewConcurrentChangeError(object)
		}
		created, err := ddl.NewObjectChange(schema.GetObject(object.ID), object)
		change.Tables, errs = append(change.Tables, created), cmp.Or(errs, err)
	}
	if len(r.settings) > 0 {
		current := snapshot.Catalog.GetSettings()
		values, err := settings.MergeDefaults(current.Values, r.settings)
		change.Settings = &metapb.DatabaseSettings{Version: current.Version + 1, Values: values}
		errs = cmp.Or(errs, err, transaction.CheckVersion3Settings(values))
	} else if len(change.Tables) == 0 {
		return nil, errs
	}
	if errs == nil {
		ddl.GuardAddedNames(change, schema.ListEntries())
	}
	return change, errs
}

// keepOwnForeignKeys drops and returns the foreign keys to other tables of a table that is restored alone, under name.
func keepOwnForeignKeys(table *catalog.Table, name string) (omitted []catalog.ForeignKey) {
	var kept []catalog.ForeignKey
	for _, key := range table.ForeignKeys {
		if key.ParentName == table.GetKey() {
			key.ParentName = catalog.JoinName(table.Schema, name)
			kept = append(kept, key)
		} else {
			omitted = append(omitted, key)
		}
	}
	table.ForeignKeys = kept
	return omitted
}
