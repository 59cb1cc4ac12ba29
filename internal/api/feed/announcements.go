package feed

import (
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// Announcements has the strong locks of tables and sequences that are queued or granted.
type Announcements struct {
	// Version is the timestamp of the last change.
	Version uint64
	Locks   []*metapb.ObjectLock
}

// change returns the announcements at version, in which the requests in changed have their new states.
func (a Announcements) change(version uint64, changed []*metapb.ObjectLock) Announcements {
	locks := slices.DeleteFunc(slices.Clone(a.Locks), func(lock *metapb.ObjectLock) bool { return slices.ContainsFunc(changed, lock.IsSameRequest) })
	for _, lock := range changed {
		if lock.IsAnnounced() {
			locks = append(locks, lock)
		}
	}
	return Announcements{Version: version, Locks: locks}
}
