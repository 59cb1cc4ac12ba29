package metapb

// RetiredCounterValue is added to a counter that a CatalogChange retires. No other counter reaches it.
const RetiredCounterValue = 1 << 63

// SequenceLockEntryFlag, which is above every ID of the catalog's counter, turns the ID of a sequence into that of its lock entry.
const SequenceLockEntryFlag = 1 << 30

// IsSequenceLockEntryID reports whether id has SequenceLockEntryFlag as its highest bit.
func IsSequenceLockEntryID(id uint32) bool { return id/SequenceLockEntryFlag == 1 }

// IsUseOutdated reports whether the lock entry t, which may be nil, refuses the users of its sequence that began at usedVersion.
func (t *Table) IsUseOutdated(usedVersion uint64) bool {
	return usedVersion < t.GetOldestWritableVersion()
}
