package catalog

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/data/types"
)

const (
	// DumpModeSetting names the setting of the sessions that write and load a dump. docs/settings.md lists its effects.
	DumpModeSetting = "ordex.dump_mode"
	// RefreshPrefix starts each statement of a script that fills a materialized view.
	RefreshPrefix = "REFRESH MATERIALIZED VIEW "
)

// Phase orders the statements that recreate a catalog.
type Phase int

// The phases.
const (
	BeforeTables Phase = iota
	AfterTables
)

// ScriptStatement is one statement of a dump, without its semicolon.
type ScriptStatement struct {
	Phase Phase
	Text  string
}

type script struct {
	*Catalog
	statements []ScriptStatement
	// isUnreadable marks, by ID, the views that need a materialized view which the script leaves unpopulated.
	isUnreadable map[uint32]bool
}

func (s *script) add(phase Phase, format string, arguments ...any) {
	s.statements = append(s.statements, ScriptStatement{phase, fmt.Sprintf(format, arguments...)})
}

// ListScriptStatements returns, in an order that works, the statements that recreate everything but the tables, their
// indexes and constraints, and the values of sequences. They never name the built-in administrator.
func (c *Catalog) ListScriptStatements(includesPasswords bool) ([]ScriptStatement, error) {
	for _, view := range c.ListViews() {
		if err := c.checkViewQuery(view); err != nil {
			return nil, err
		}
	}
	s := &script{Catalog: c, isUnreadable: map[uint32]bool{}}
	s.addLegacyDefinitions()
	s.addRoles(includesPasswords)
	for _, schema := range c.ListObjects(KindSchema) {
		if schema.Name != PublicSchemaName {
			s.add(BeforeTables, "CREATE SCHEMA IF NOT EXISTS %s", FormatName(schema))
		}
	}
	s.addExtensions()
	for _, enum := range c.ListObjects(KindType) {
		s.addEnum(enum)
	}
	for _, sequence := range c.ListSequences() {
		s.addSequence(sequence)
	}
	s.addViews(c.ListViews(), map[uint32]bool{})
	for _, table := range c.ListTables() {
		s.addDefaults(table)
		s.addChecksWithSideEffects(table)
		s.addRepeatedKeys(table)
		s.addColumnOptions(table)
		s.addReplicaIdentity(table)
	}
	s.addPublications()
	s.addOwners()
	for _, entry := range c.ListEntries() {
		s.addProperties(entry)
	}
	for _, role := range c.ListObjects(KindRole) {
		s.addRoleDefaults(role)
	}
	return s.statements, nil
}

// addExtensions adds the extension that PostgreSQL needs for a function that is built into Ordex.
func (s *script) addExtensions() {
	for _, entry := range s.ListEntries() {
		if descriptor, _ := entry.EncodeDescriptor(); bytes.Contains(descriptor, []byte("uuid_generate_v4(")) {
			s.add(BeforeTables, `CREATE EXTENSION IF NOT EXISTS "uuid-ossp"`)
			return
		}
	}
}

func (s *script) addEnum(enum *Object) {
	labels := make([]string, len(enum.EnumMembers))
	for i, member := range enum.EnumMembers {
		labels[i] = types.QuoteText(member.Label)
	}
	s.add(BeforeTables, "CREATE TYPE %s AS ENUM (%s)", FormatName(enum), strings.Join(labels, ", "))
}

func (s *script) addSequence(sequence *Object) {
	name, options := FormatName(sequence), sequence.Sequence.FormatOptions()
	table, position := s.FindOwningColumn(sequence)
	switch {
	case sequence.IsInTable && table.hasDefaultSerialName(&table.Columns[position]):
		// CREATE TABLE has made the sequence, under another name if this one is taken. So only what differs is set.
		if table.Columns[position].SequenceObject.SizeBytes != 0 {
			options = fmt.Sprintf("AS %s %s", sequence.Sequence.GetType(), options)
		}
		if options != (&Sequence{Start: 1, Increment: 1, SizeBytes: 8}).FormatOptions() {
			s.add(AfterTables, "ALTER SEQUENCE %s %s", name, options)
		}
	case table == nil:
		s.add(AfterTables, "CREATE SEQUENCE %s AS %s %s", name, sequence.Sequence.GetType(), options)
	case !sequence.IsInTable:
		s.add(AfterTables, "CREATE SEQUENCE %s AS %s %s %s", name, sequence.Sequence.GetType(), options, formatOwnedBy(table, position))
	case table.Columns[position].SequenceObject.IsSerial:
		// Under DumpModeSetting, a leading OWNED BY makes the column serial.
		s.add(AfterTables, "CREATE SEQUENCE %s %s AS %s %s", name, formatOwnedBy(table, position), sequence.Sequence.GetType(), options)
	case table.Columns[position].SequenceObject.SizeBytes != 0:
		if options != table.Columns[position].formatIdentityOptions() {
			// The START WITH of CREATE TABLE may be outside the new bounds.
			options += " RESTART"
		}
		s.add(AfterTables, "ALTER SEQUENCE %s AS %s %s", name, sequence.Sequence.GetType(), options)
	}
}

func formatOwnedBy(table *Table, position int) string {
	return "OWNED BY " + FormatName(table) + "." + QuoteName(table.Columns[position].Name)
}

// addDefaults adds the defaults that need other objects.
func (s *script) addDefaults(table *Table) {
	for i := range table.Columns {
		if column := &table.Columns[i]; len(column.DefaultDependencies) > 0 || column.SequenceObject.IsSerial && !table.hasDefaultSerialName(column) {
			s.add(AfterTables, "ALTER TABLE %s ALTER COLUMN %s SET DEFAULT %s", FormatName(table), QuoteName(column.Name), s.FormatDefault(column))
		}
	}
}

func (s *script) addColumnOptions(table *Table) {
	for i := range table.Columns {
		if column := &table.Columns[i]; column.IsEscrow {
			s.add(AfterTables, "ALTER TABLE %s ALTER COLUMN %s SET (escrow = true)", FormatName(table), QuoteName(column.Name))
		}
	}
}

// addChecksWithSideEffects adds, without evaluating them, the valid constraints that FormatDefinition omits.
func (s *script) addChecksWithSideEffects(table *Table) {
	for _, check := range table.Checks {
		if !check.IsNotValid && table.mayHaveSideEffect(check) {
			check.IsNotValid = true
			s.add(AfterTables, "ALTER TABLE %s ADD CONSTRAINT %s %s", FormatName(table), QuoteName(check.Name), table.FormatCheck(check))
		}
	}
}

// addRepeatedKeys adds the UNIQUE constraints that FormatDefinition omits.
func (s *script) addRepeatedKeys(table *Table) {
	for _, index := range table.ListVisibleIndexes() {
		if table.isRepeatedKey(index) {
			s.add(AfterTables, "ALTER TABLE %s ADD CONSTRAINT %s %s%s", FormatName(table), QuoteName(index.Name), table.FormatConstraint(index), index.formatOptions())
		}
	}
}

// addViews adds the views among objects, each after those that it reads.
func (s *script) addViews(objects []*Object, isAdded map[uint32]bool) {
	for _, view := range objects {
		if view == nil {
			continue
		} else if _, isVisited := isAdded[view.ID]; isVisited {
			continue
		}
		isAdded[view.ID] = false
		var required []*Object
		for _, dependency := range view.Dependencies {
			required = append(required, GetView(s.GetEntry(dependency.ID)))
		}
		s.addViews(required, isAdded)
		columnList := ""
		if names := ListColumnNames(view); len(names) > 0 {
			columnList = " (" + formatNames(names) + ")"
		}
		query := printer{catalog: s.Catalog, view: view.View, dependencies: view.Dependencies, isCreated: isAdded}.format(view.View.Query)
		s.isUnreadable[view.ID] = slices.ContainsFunc(view.Dependencies, func(dependency Dependency) bool {
			return s.isUnreadable[dependency.ID] && view.View.Query.HasReference(PartRelation, dependency.ID)
		})
		if table, isMaterialized := s.GetEntry(view.ID).(*Table); isMaterialized {
			s.addMaterializedView(table, columnList, query)
		} else {
			s.add(AfterTables, "CREATE VIEW %s%s AS %s", FormatName(view), columnList, query)
		}
		isAdded[view.ID] = true
	}
}

// addMaterializedView also adds a REFRESH, if that can succeed. The dump moves it behind all else that the query may need.
func (s *script) addMaterializedView(table *Table, columnList, query string) {
	s.add(AfterTables, "CREATE MATERIALIZED VIEW %s%s%s AS %s WITH NO DATA", FormatName(table), columnList, table.GetPrimaryIndex().formatOptions(), query)
	for _, index := range table.ListVisibleIndexes() {
		s.add(AfterTables, "%s", table.FormatIndex(index))
	}
	if !table.Materialized.IsPopulated {
		s.isUnreadable[table.ID] = true
	} else if !s.isUnreadable[table.ID] {
		s.add(AfterTables, "%s%s", RefreshPrefix, FormatName(table))
	}
}

func formatTarget(entry Entry) string {
	return strings.ToUpper(string(entry.GetKind())) + " " + FormatName(entry)
}

// addOwners precedes the grants, since a change of the owner revokes those to the former one.
func (s *script) addOwners() {
	addOwner := func(entry Entry, initialOwnerID uint32) {
		if ownerID := entry.GetProperties().GetOwnerID(); ownerID != initialOwnerID {
			s.add(AfterTables, "ALTER %s OWNER TO %s", formatTarget(entry), s.formatGrantee(ownerID))
		}
	}
	for _, entry := range s.ListEntries() {
		if entry.GetKind() != KindSequence {
			addOwner(entry, AdministratorID)
		}
	}
	for _, sequence := range s.ListObjects(KindSequence) {
		// One that a column owns has followed its table.
		if table, _ := s.FindOwningColumn(sequence); table != nil {
			addOwner(sequence, table.GetOwnerID())
		} else {
			addOwner(sequence, AdministratorID)
		}
	}
}

func (s *script) addProperties(entry Entry) {
	properties, target := entry.GetProperties(), formatTarget(entry)
	if entry.GetID() == PublicSchemaID && entry.GetName() == PublicSchemaName && slices.Equal(properties.Grants, builtInObjects[0].Grants) {
		properties = &Properties{Comment: properties.Comment}
	} else if entry.GetKey() == KindSchema.getKey(PublicSchemaName) {
		s.add(AfterTables, "REVOKE ALL ON %s FROM PUBLIC", target)
	}
	s.addGrants("", strings.TrimPrefix(strings.TrimPrefix(target, "MATERIALIZED "), "VIEW "), properties.Grants)
	s.addComment(target, properties.Comment)
	for _, column := range GetColumns(entry) {
		s.addComment("COLUMN "+FormatName(entry)+"."+QuoteName(column.Name), column.Comment)
	}
	if table, isTable := entry.(*Table); isTable {
		s.addPartProperties(table)
	}
}

func (s *script) addPartProperties(table *Table) {
	formatConstraint := func(name string) string { return "CONSTRAINT " + QuoteName(name) + " ON " + FormatName(table) }
	for _, index := range table.ListVisibleIndexes() {
		s.addComment("INDEX "+FormatQualifiedName(table.Schema, index.Name), index.Comment)
		if index.IsConstraint {
			s.addComment(formatConstraint(index.Name), index.GetConstraintComment())
		}
	}
	for _, check := range table.Checks {
		s.addComment(formatConstraint(check.Name), check.Comment)
	}
	for _, key := range table.ForeignKeys {
		s.addComment(formatConstraint(key.Name), key.Comment)
	}
	for _, sequence := range table.ListSequenceObjects() {
		s.addProperties(sequence)
	}
}

func (s *script) addComment(target, comment string) {
	if comment != "" {
		s.add(AfterTables, "COMMENT ON %s IS %s", target, types.QuoteText(comment))
	}
}
