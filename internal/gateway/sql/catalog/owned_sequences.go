package catalog

import "slices"

// ListHeldSequences returns the sequences that entry, which may be nil, holds.
func ListHeldSequences(entry Entry) (sequences []*Sequence) {
	if object, isObject := entry.(*Object); isObject && object.Sequence != nil {
		return []*Sequence{object.Sequence}
	}
	if table, isTable := entry.(*Table); isTable {
		for position := range table.Columns {
			if column := &table.Columns[position]; column.Identity != IdentityNone {
				sequences = append(sequences, &column.Sequence)
			}
		}
	}
	return sequences
}

// ListOwnedSequences returns the sequences that columns of table own, other than those inside it.
func (c *Catalog) ListOwnedSequences(table *Table) []*Object {
	return slices.DeleteFunc(c.ListObjects(KindSequence), func(sequence *Object) bool {
		return len(sequence.Dependencies) == 0 || sequence.Dependencies[0].ID != table.ID
	})
}
