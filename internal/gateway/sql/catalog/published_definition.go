package catalog

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
)

// Membership is what one publication has of a table.
type Membership struct {
	PublishedTable
	PublicationName string      `json:"publication"`
	Operations      []Operation `json:"operations"`
}

// Equal compares the filters by their expressions.
func (m Membership) Equal(other Membership) bool {
	return m.PublicationName == other.PublicationName && slices.Equal(m.Operations, other.Operations) && slices.Equal(m.Columns, other.Columns) && m.HasSameFilter(other)
}

// HasSameFilter reports whether m and other publish the same rows.
func (m Membership) HasSameFilter(other Membership) bool {
	return reflect.DeepEqual(m.Filter, other.Filter)
}

// FindMembership returns the zero value unless publication, which may be nil, has table.
func (c *Catalog) FindMembership(publication *Object, table *Table) (_ Membership, isPublished bool) {
	if publication == nil {
		return Membership{}, false
	}
	member, isPublished := c.FindPublishedTable(publication.Publication, table)
	if !isPublished {
		return Membership{}, false
	}
	return Membership{member, publication.Name, publication.Publication.Operations}, true
}

// PublishedDefinition is all that logical replication needs to decode the changes of a table.
type PublishedDefinition struct {
	Table       *Table
	Memberships []Membership
}

// GetPublishedDefinition returns table with its publications in c.
func (c *Catalog) GetPublishedDefinition(table *Table) PublishedDefinition {
	definition := PublishedDefinition{Table: table}
	for _, publication := range c.publications {
		if membership, isPublished := c.FindMembership(publication, table); isPublished {
			definition.Memberships = append(definition.Memberships, membership)
		}
	}
	return definition
}

// IsPublished reports whether any publication has the table.
func (d PublishedDefinition) IsPublished() bool { return len(d.Memberships) > 0 }

// Equal reports whether d and other have the same version of a table, and equal memberships.
func (d PublishedDefinition) Equal(other PublishedDefinition) bool {
	return d.Table == other.Table && slices.EqualFunc(d.Memberships, other.Memberships, Membership.Equal)
}

type storedPublishedDefinition struct {
	TableID     uint32       `json:"table"`
	Descriptor  []byte       `json:"descriptor"`
	Memberships []Membership `json:"memberships"`
}

// Encode returns the form that the change log has. It omits the table's statistics.
func (d PublishedDefinition) Encode() ([]byte, error) {
	table := *d.Table
	table.Statistics = nil
	descriptor, err := table.EncodeDescriptor()
	if err != nil {
		return nil, err
	}
	return json.Marshal(storedPublishedDefinition{table.ID, descriptor, d.Memberships})
}

// DecodePublishedDefinition is the inverse of PublishedDefinition.Encode.
func DecodePublishedDefinition(encoded []byte) (PublishedDefinition, error) {
	var stored storedPublishedDefinition
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return PublishedDefinition{}, fmt.Errorf("decode the definition of a published table: %w", err)
	}
	table, err := DecodeDescriptor(stored.TableID, 0, stored.Descriptor)
	return PublishedDefinition{table, stored.Memberships}, err
}
