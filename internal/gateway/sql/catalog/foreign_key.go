package catalog

import (
	"slices"
	"strings"
)

// Action is what a foreign key does when a referenced key is deleted or changed. Its value is its SQL.
type Action string

// The actions.
const (
	NoAction   Action = ""
	Restrict   Action = "RESTRICT"
	Cascade    Action = "CASCADE"
	SetNull    Action = "SET NULL"
	SetDefault Action = "SET DEFAULT"
)

// ActionCodes has the letters by which PostgreSQL's parser and catalogs name the actions.
var ActionCodes = map[Action]string{NoAction: "a", Restrict: "r", Cascade: "c", SetNull: "n", SetDefault: "d"}

// ForeignKey is a constraint of the referencing table, its child. The parent does not list it.
type ForeignKey struct {
	Name string `json:"name"`
	// Columns and ParentColumns are parallel lists of positions.
	Columns []int `json:"columns"`
	// ParentName is a full name.
	ParentName    string `json:"parent"`
	ParentColumns []int  `json:"parent_columns"`
	OnDelete      Action `json:"on_delete,omitempty"`
	OnUpdate      Action `json:"on_update,omitempty"`
	Comment       string `json:"comment,omitempty"`
	// IsMatchFull refuses a key that is only partly NULL.
	IsMatchFull         bool `json:"match_full,omitempty"`
	IsDeferrable        bool `json:"deferrable,omitempty"`
	IsInitiallyDeferred bool `json:"initially_deferred,omitempty"`
	// IsNotValid reports that the rows which predate the constraint were not checked.
	IsNotValid bool `json:"not_valid,omitempty"`
}

// Reference is a foreign key with its tables in one catalog.
type Reference struct {
	*ForeignKey
	Child, Parent *Table
}

// FindForeignKey returns the foreign key with the given name, or nil.
func (t *Table) FindForeignKey(name string) *ForeignKey {
	for i := range t.ForeignKeys {
		if t.ForeignKeys[i].Name == name {
			return &t.ForeignKeys[i]
		}
	}
	return nil
}

// FindUniqueIndex returns a public unique index on exactly the columns at positions, in any order, or nil.
func (t *Table) FindUniqueIndex(positions []int) *Index {
	positions = slices.Sorted(slices.Values(positions))
	for _, index := range t.ListVisibleIndexes() {
		if index.Unique && index.IsPlain() && slices.Equal(positions, slices.Sorted(slices.Values(index.ListKeyPositions()))) {
			return index
		}
	}
	return nil
}

// ListReferences returns the foreign keys from or to the named table. In the middle of a DROP TABLE, their
// Parent may be nil.
func (c *Catalog) ListReferences(tableName string) []*Reference { return c.references[tableName] }

// FindReference returns the version in c of a foreign key from an earlier catalog, or nil if it was dropped. It, its
// tables and its columns may have been renamed, so a name only chooses among keys with the same definition.
func (c *Catalog) FindReference(earlier *Reference) (found *Reference) {
	child, isTable := c.GetEntry(earlier.Child.ID).(*Table)
	if !isTable {
		return nil
	}
	for _, current := range c.references[child.GetKey()] {
		isSame := current.Child.ID == earlier.Child.ID && current.Parent.ID == earlier.Parent.ID &&
			slices.Equal(current.Columns, earlier.Columns) && slices.Equal(current.ParentColumns, earlier.ParentColumns) &&
			current.OnDelete == earlier.OnDelete && current.OnUpdate == earlier.OnUpdate && current.IsMatchFull == earlier.IsMatchFull &&
			current.IsDeferrable == earlier.IsDeferrable
		if isSame && (found == nil || current.Name == earlier.Name) {
			found = current
		}
	}
	return found
}

func (c *Catalog) collectReferences(tables []*Table) {
	c.references = map[string][]*Reference{}
	for _, child := range tables {
		for i, key := range child.ForeignKeys {
			parent, _ := c.GetTable(key.ParentName)
			reference := &Reference{&child.ForeignKeys[i], child, parent}
			for _, name := range slices.Compact([]string{child.GetKey(), key.ParentName}) {
				c.references[name] = append(c.references[name], reference)
			}
		}
	}
}

// FormatColumns returns the quoted names of the columns at positions, with commas between them.
func (t *Table) FormatColumns(positions []int) string {
	names := make([]string, len(positions))
	for i, position := range positions {
		names[i] = QuoteName(t.Columns[position].Name)
	}
	return strings.Join(names, ", ")
}

// FormatConstraint returns the FOREIGN KEY clause.
func (r *Reference) FormatConstraint(c *Catalog) string {
	text := "FOREIGN KEY (" + r.Child.FormatColumns(r.Columns) + ") REFERENCES " + c.FormatVisibleName(r.Parent, r.Parent.Name) +
		"(" + r.Parent.FormatColumns(r.ParentColumns) + ")"
	for _, clause := range []struct {
		isPresent bool
		text      Action
	}{
		{r.IsMatchFull, "MATCH FULL"}, {r.OnUpdate != NoAction, "ON UPDATE " + r.OnUpdate}, {r.OnDelete != NoAction, "ON DELETE " + r.OnDelete},
		{r.IsDeferrable, "DEFERRABLE"}, {r.IsInitiallyDeferred, "INITIALLY DEFERRED"}, {r.IsNotValid, "NOT VALID"},
	} {
		if clause.isPresent {
			text += " " + string(clause.text)
		}
	}
	return text
}
