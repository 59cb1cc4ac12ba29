package metapb

// IterateNames yields the entry's own name, those of its indexes, and its implicit names. A building index has an empty name.
func (t *Table) IterateNames(yield func(name string) bool) {
	if !yield(t.GetName()) {
		return
	}
	for _, index := range t.GetIndexes() {
		if !yield(index.Name) {
			return
		}
	}
	for _, name := range t.GetImplicitNames() {
		if !yield(name) {
			return
		}
	}
}
