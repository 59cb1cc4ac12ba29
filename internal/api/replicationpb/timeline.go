package replicationpb

// EpochsPerTimeline divides the epochs of meta. A forced epoch is the first of a new timeline, so it outranks every epoch
// that the absent members can reach by themselves.
const EpochsPerTimeline = 1 << 20

// GetTimeline returns the number of forced epochs that precede a term of meta.
func GetTimeline(term uint64) uint32 { return uint32(term>>32) / EpochsPerTimeline }
