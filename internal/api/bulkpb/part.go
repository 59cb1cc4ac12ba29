package bulkpb

// GetEntryCountOn returns how many entries of p belong to a store in one round.
func (p *Part) GetEntryCountOn(round, storeIndex uint32) uint64 {
	if p.Round != round || int(storeIndex) >= len(p.StoreEntryCounts) {
		return 0
	}
	return p.StoreEntryCounts[storeIndex]
}
