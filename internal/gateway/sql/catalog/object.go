package catalog

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
)

// The first byte of an object's descriptor. The versions of tables stay below objectFormatVersion.
const (
	objectFormatVersion = 128
	// boundViewFormatVersion is that of a view whose query is not plain SQL.
	boundViewFormatVersion = 129
	// latestObjectFormatVersion marks an object with fields that release 0.4 would ignore, so that its standbys and restores refuse it.
	latestObjectFormatVersion = 130
)

// The IDs of built-in objects are above any that the counter gives.
const (
	firstBuiltInID = 1<<31 + iota
	// PublicSchemaID is the ID of the schema "public" until it is dropped.
	PublicSchemaID
	// AdministratorID is the ID of the role AdministratorName.
	AdministratorID
)

// builtInObjects exist in every catalog. Meta holds one only once it has been changed.
var builtInObjects = []*Object{
	{ID: PublicSchemaID, Kind: KindSchema, Name: PublicSchemaName, Properties: Properties{Grants: []Grant{{Everyone, Usage}}}},
	{ID: AdministratorID, Kind: KindRole, Name: AdministratorName, Role: &Role{CanLogIn: true, IsSuperuser: true}},
}

// IsBuiltIn reports whether the entry with the ID exists in a new database.
func IsBuiltIn(id uint32) bool { return id > firstBuiltInID }

// Object is one version of a named entry that has no rows. It is immutable once it is part of a Catalog.
type Object struct {
	ID      uint32 `json:"-"`
	Version uint64 `json:"-"`
	Kind    Kind   `json:"kind"`
	Name    string `json:"name"`
	Properties
	Dependencies []Dependency `json:"dependencies,omitempty"`
	// The field of the object's kind is set.
	Sequence    *Sequence          `json:"sequence,omitempty"`
	View        *View              `json:"view,omitempty"`
	Role        *Role              `json:"role,omitempty"`
	Publication *Publication       `json:"publication,omitempty"`
	EnumMembers []types.EnumMember `json:"enum_members,omitempty"`
	// IsInTable marks the sequence of an identity or serial column, which meta holds only as part of the table.
	IsInTable bool `json:"-"`
	// IsReadOnly is the option read_only of a sequence that no column owns, from cluster version 5 on.
	IsReadOnly bool `json:"read_only,omitempty"`
	// IsDropped marks what remains of a built-in object after DROP.
	IsDropped bool `json:"dropped,omitempty"`
}

// GetID implements Entry.
func (o *Object) GetID() uint32 { return o.ID }

// GetVersion implements Entry.
func (o *Object) GetVersion() uint64 { return o.Version }

// GetKind implements Entry.
func (o *Object) GetKind() Kind { return o.Kind }

// GetName implements Entry.
func (o *Object) GetName() string { return o.Name }

// GetKey implements Entry.
func (o *Object) GetKey() string {
	if o.IsDropped {
		return ""
	}
	return o.Kind.getKey(JoinName(o.Schema, o.Name))
}

// VisitReferences implements Entry.
func (o *Object) VisitReferences(visit func(id *uint32)) {
	o.visitRoles(visit)
	visitDependencies(o.Dependencies, visit)
	if o.Role != nil {
		o.Role.visitReferences(visit)
	}
	if o.Publication != nil {
		o.Publication.visitReferences(visit)
	}
}

// Clone returns a copy of o, its Sequence, View, Role and Publication. The caller replaces its other parts, and does not change them.
func (o *Object) Clone() *Object {
	clone := *o
	if o.Sequence != nil {
		clone.Sequence = new(*o.Sequence)
	}
	if o.Role != nil {
		clone.Role = o.Role.clone()
	}
	if o.Publication != nil {
		clone.Publication = o.Publication.clone()
	}
	if o.View != nil {
		clone.View = new(*o.View)
		clone.View.Columns = slices.Clone(o.View.Columns)
	}
	return &clone
}

// EncodeDescriptor implements Entry.
func (o *Object) EncodeDescriptor() ([]byte, error) {
	if err := checkEnumCopies(o); err != nil {
		return nil, err
	}
	version := byte(objectFormatVersion)
	if o.HasTextFormat {
		o = convertToTextFormat(o)
	} else if o.View != nil {
		version = boundViewFormatVersion
	} else if o.NeedsClusterVersion5() {
		version = latestObjectFormatVersion
	}
	body, err := json.Marshal(o)
	if err != nil {
		return nil, fmt.Errorf("encode descriptor of %s: %w", DescribeEntry(o), err)
	}
	return verifyDescriptor(o, append([]byte{version}, body...))
}

// NeedsClusterVersion5 implements Entry.
func (o *Object) NeedsClusterVersion5() bool {
	return o.IsReadOnly || o.Publication != nil && o.Publication.HasNewColumns
}

// HasLatestObjectFormat reports whether descriptor is that of an object that NeedsClusterVersion5.
func HasLatestObjectFormat(descriptor []byte) bool {
	return len(descriptor) > 0 && descriptor[0] == latestObjectFormatVersion
}

func decodeObject(id uint32, version uint64, descriptor []byte) (*Object, error) {
	if descriptor[0] > latestObjectFormatVersion {
		return nil, fmt.Errorf("descriptor of object %d has format version %d, expected at most %d", id, descriptor[0], latestObjectFormatVersion)
	}
	object := &Object{ID: id, Version: version}
	if err := json.Unmarshal(descriptor[1:], object); err != nil {
		return nil, fmt.Errorf("decode descriptor of object %d: %w", id, err)
	}
	if descriptor[0] == objectFormatVersion {
		convertFromTextFormat(object)
	}
	return object, nil
}

// HasSameDescriptor reports whether o and other are stored as the same bytes.
func (o *Object) HasSameDescriptor(other *Object) bool {
	first, firstErr := o.EncodeDescriptor()
	second, secondErr := other.EncodeDescriptor()
	return firstErr == nil && secondErr == nil && bytes.Equal(first, second)
}
