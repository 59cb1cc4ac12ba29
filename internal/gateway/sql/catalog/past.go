package catalog

import "slices"

// AdoptPrivileges returns c with the roles, owners and grants of present. What has been dropped since belongs to the
// administrator, because its last privileges are not known. It modifies the entries of c, which must not be shared.
func (c *Catalog) AdoptPrivileges(present *Catalog, version uint64) *Catalog {
	isFromPresent := func(entry Entry) bool {
		isBuiltIn := slices.ContainsFunc(builtInObjects, func(object *Object) bool { return object.ID == entry.GetID() })
		return isBuiltIn || entry.GetKind() == KindRole
	}
	entries := slices.DeleteFunc(c.ListEntries(), isFromPresent)
	for _, entry := range present.byID {
		if isFromPresent(entry) {
			entries = append(entries, entry)
		}
	}
	result := NewFromEntries(version, entries)
	for _, byID := range []map[uint32]Entry{result.byID, result.columnSequences} {
		for id, entry := range byID {
			if isFromPresent(entry) {
				continue
			}
			source, target := &Properties{}, entry.GetProperties()
			if current := present.GetEntry(id); current != nil {
				source = current.GetProperties()
			}
			target.OwnerID, target.Grants = source.OwnerID, source.Grants
		}
	}
	result.present = present
	return result
}
