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

// ListNames returns the implicit and the explicit names of the entry.
func ListNames(entry Entry) []string {
	return append(ListImplicitNames(entry), ListExplicitNames(entry)...)
}

// ListExplicitNames returns the key of the entry and those of its public indexes, which meta keeps unique.
func ListExplicitNames(entry Entry) []string {
	keys := []string{entry.GetKey()}
	if table, isTable := entry.(*Table); isTable {
		keys = append(keys, table.listIndexNames()...)
	}
	return keys
}
