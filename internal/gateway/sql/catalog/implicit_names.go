package catalog

// ListImplicitNames returns the keys of the entry's row type and of its columns' sequences, which are no entries of their own.
func ListImplicitNames(entry Entry) (keys []string) {
	if entry.GetKey() == "" || !entry.GetKind().HasRowType() {
		return nil
	}
	if table, isTable := entry.(*Table); isTable {
		for _, sequence := range table.ListSequenceObjects() {
			keys = append(keys, sequence.GetKey())
		}
	}
	return append(keys, KindType.getKey(entry.GetKey()))
}

// ListNames returns the key of the entry, those of its public indexes, and its implicit names.
func ListNames(entry Entry) []string {
	keys := append(ListImplicitNames(entry), entry.GetKey())
	if table, isTable := entry.(*Table); isTable {
		keys = append(keys, table.listIndexNames()...)
	}
	return keys
}
