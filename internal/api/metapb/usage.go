package metapb

// AddUsage adds the counts of a gateway to r, and takes ownership of them.
func (r *SessionsReply) AddUsage(usage map[uint32]*IndexUsage) {
	if r.Usage == nil {
		r.Usage = map[uint32]*IndexUsage{}
	}
	for indexID, added := range usage {
		for counter := range added.Counts {
			added.Counts[counter] += r.Usage[indexID].GetCount(counter)
		}
		r.Usage[indexID] = added
	}
}

// GetCount returns 0 if u is nil.
func (u *IndexUsage) GetCount(counter int) int64 {
	if counter >= len(u.GetCounts()) {
		return 0
	}
	return u.Counts[counter]
}
