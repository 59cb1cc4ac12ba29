package catalog

import (
	"cmp"
	"ordex.invalid/ordex.git/internal/data/types"
	"slices"
)

// Entry is a *Table or an *Object: the unit that meta stores and versions.
type Entry interface {
	GetID() uint32
	// GetVersion returns 0 unless meta holds the entry.
	GetVersion() uint64
	GetKind() Kind
	// GetName returns the name without the schema.
	GetName() string
	// GetKey returns the name that meta keeps unique. For a relation it is the full name.
	GetKey() string
	GetProperties() *Properties
	EncodeDescriptor() ([]byte, error)
	// NeedsClusterVersion5 reports whether the entry has a field that release 0.4 does not know.
	NeedsClusterVersion5() bool
	// VisitReferences passes each field that holds the ID of another entry, which may be 0 for none.
	VisitReferences(visit func(id *uint32))
}

// Properties has the fields that tables and objects share.
type Properties struct {
	// Schema is empty for the schema "public", and for kinds outside schemas.
	Schema  string `json:"schema,omitempty"`
	Comment string `json:"comment,omitempty"`
	// OwnerID is 0 for the built-in administrator. The owner has all privileges.
	OwnerID uint32  `json:"owner,omitempty"`
	Grants  []Grant `json:"grants,omitempty"`
	// HasTextFormat selects the descriptor format of cluster version 3 (descriptor_version3.go).
	HasTextFormat bool `json:"-"`
	// LastTextVersion is the version in that format whose successor differs only in its format, or 0.
	LastTextVersion uint64 `json:"last_text_version,omitempty"`
}

// GetOwnerID returns the role that owns the entry.
func (p *Properties) GetOwnerID() uint32 { return cmp.Or(p.OwnerID, AdministratorID) }

// SetOwnerID makes the role the owner.
func (p *Properties) SetOwnerID(roleID uint32) {
	p.OwnerID = roleID
	if roleID == AdministratorID {
		p.OwnerID = 0
	}
}

func (p *Properties) visitRoles(visit func(id *uint32)) {
	visit(&p.OwnerID)
	visitGrants(p.Grants, visit)
}

// GetProperties implements Entry.
func (p *Properties) GetProperties() *Properties { return p }

// GetSchemaName returns the name of the entry's schema.
func (p *Properties) GetSchemaName() string { return cmp.Or(p.Schema, PublicSchemaName) }

// Dependency says that its holder needs another entry, which DROP then removes only with CASCADE.
type Dependency struct {
	ID uint32 `json:"id"`
	// Name is the qualified name that the entry had when the holder was defined. The binder knows the entry by it.
	Name string `json:"name,omitempty"`
	// Columns has the positions of the table columns that the holder needs.
	Columns []int `json:"columns,omitempty"`
	// ColumnNames has, by position, the columns that the relation had when a view was defined.
	ColumnNames []string `json:"column_names,omitempty"`
	// Enum is a copy of the enum that a default names, which is bound without a catalog. It needs cluster version 4.
	Enum *types.Enum `json:"enum,omitempty"`
	// IsAutomatic drops the holder even without CASCADE.
	IsAutomatic bool `json:"automatic,omitempty"`
}

// FindMissing returns the first of dependencies whose entry or column is not in c, or nil.
func (c *Catalog) FindMissing(dependencies []Dependency) *Dependency {
	for i, dependency := range dependencies {
		entry := c.GetEntry(dependency.ID)
		table, isTable := entry.(*Table)
		if entry == nil || isTable && slices.ContainsFunc(dependency.Columns, func(position int) bool { return table.Columns[position].IsDropped }) {
			return &dependencies[i]
		}
	}
	return nil
}

func visitDependencies(dependencies []Dependency, visit func(id *uint32)) {
	for i := range dependencies {
		visit(&dependencies[i].ID)
	}
}

// DescribeEntry returns the kind and full name of entry, for messages.
func DescribeEntry(entry Entry) string {
	return string(entry.GetKind()) + " " + JoinName(entry.GetProperties().Schema, entry.GetName())
}

// FormatName returns the SQL that names entry under any search path.
func FormatName(entry Entry) string {
	if !entry.GetKind().IsInSchema() {
		return QuoteName(entry.GetName())
	}
	return FormatQualifiedName(entry.GetProperties().Schema, entry.GetName())
}

// CloneEntry returns the Clone of a table or an object.
func CloneEntry(entry Entry) Entry {
	if table, isTable := entry.(*Table); isTable {
		return table.Clone()
	}
	return entry.(*Object).Clone()
}

// DecodeEntry returns the table or object that descriptor describes.
func DecodeEntry(id uint32, version uint64, descriptor []byte) (Entry, error) {
	if len(descriptor) > 0 && descriptor[0] >= objectFormatVersion {
		return decodeObject(id, version, descriptor)
	}
	return DecodeDescriptor(id, version, descriptor)
}

// GetID implements Entry.
func (t *Table) GetID() uint32 { return t.ID }

// GetVersion implements Entry.
func (t *Table) GetVersion() uint64 { return t.Version }

// GetKind implements Entry.
func (t *Table) GetKind() Kind {
	if t.Materialized != nil {
		return KindMaterializedView
	}
	return KindTable
}

// GetName implements Entry.
func (t *Table) GetName() string { return t.Name }

// GetKey implements Entry.
func (t *Table) GetKey() string { return JoinName(t.Schema, t.Name) }

// VisitReferences implements Entry.
func (t *Table) VisitReferences(visit func(id *uint32)) {
	t.visitRoles(visit)
	if t.Materialized != nil {
		visitDependencies(t.Materialized.Dependencies, visit)
	}
	for i := range t.Columns {
		visitGrants(t.Columns[i].SequenceObject.Grants, visit)
		visit(&t.Columns[i].TypeID)
		visitDependencies(t.Columns[i].DefaultDependencies, visit)
	}
}

// ListReferencedIDs returns the entries to which entry refers by ID.
func ListReferencedIDs(entry Entry) (ids []uint32) {
	entry.VisitReferences(func(id *uint32) {
		if *id != 0 {
			ids = append(ids, *id)
		}
	})
	return ids
}

// ListRelationNames returns the full names that t and its parts take.
func (t *Table) ListRelationNames() []string {
	names := append([]string{t.GetKey()}, t.listIndexNames()...)
	for _, sequence := range t.ListSequenceObjects() {
		names = append(names, sequence.GetKey())
	}
	return names
}

func (t *Table) listIndexNames() (names []string) {
	for _, index := range t.Indexes {
		if index.State == IndexPublic {
			names = append(names, JoinName(t.Schema, index.Name))
		}
	}
	return names
}
