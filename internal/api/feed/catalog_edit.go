package feed

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// Edit returns the catalog after edit.
func (c *Catalog) Edit(edit *metapb.CatalogEdit) *Catalog {
	edited := c.Change(edit.Version, edit.Tables, edit.DroppedTableIds)
	edited.settings = cmp.Or(edit.Settings, edited.settings)
	return edited
}

// Encode returns the edit that turns an empty catalog into c.
func (c *Catalog) Encode() *metapb.CatalogEdit {
	return &metapb.CatalogEdit{Version: c.Version, Tables: c.Tables, Settings: c.settings}
}

// Invert returns the edit that turns c.Edit(edit) into c.
func (c *Catalog) Invert(edit *metapb.CatalogEdit) *metapb.CatalogEdit {
	inverse := &metapb.CatalogEdit{Version: c.Version}
	if edit.Settings != nil {
		inverse.Settings = c.GetSettings()
	}
	changedIDs := slices.Clone(edit.DroppedTableIds)
	for _, table := range edit.Tables {
		changedIDs = append(changedIDs, table.Id)
	}
	for _, id := range changedIDs {
		if table := c.GetTable(id); table != nil {
			inverse.Tables = append(inverse.Tables, table)
		} else {
			inverse.DroppedTableIds = append(inverse.DroppedTableIds, id)
		}
	}
	return inverse
}
