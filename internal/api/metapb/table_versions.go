package metapb

import "cmp"

// GetOldestAcceptedVersion returns the oldest version of t with which a precondition of kind holds.
func (t *Table) GetOldestAcceptedVersion(kind PreconditionKind) uint64 {
	if kind == PreconditionKind_PRECONDITION_KIND_LOCKED_TABLE && t.OldestWritableVersion != 0 {
		return cmp.Or(t.OldestLockableVersion, t.OldestWritableVersion)
	}
	return cmp.Or(t.OldestWritableVersion, t.Version)
}
