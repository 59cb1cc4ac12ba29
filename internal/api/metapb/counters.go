package metapb

// RetiredCounterValue is added to a counter that a CatalogChange retires. No other counter reaches it.
const RetiredCounterValue = 1 << 63

// FenceEntryFlag, which is above every ID of the catalog's counter, turns the ID of a sequence into that of its fence entry.
const FenceEntryFlag = 1 << 30

// IsFenceEntryID reports whether id has FenceEntryFlag as its highest bit.
func IsFenceEntryID(id uint32) bool { return id/FenceEntryFlag == 1 }

// IsUseOutdated reports whether the fence entry t, which may be nil, refuses the users of its sequence that began at usedVersion.
func (t *Table) IsUseOutdated(usedVersion uint64) bool {
	return usedVersion < t.GetOldestWritableVersion()
}
