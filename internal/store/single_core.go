package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/store/device"
)

// servingRoundInterval holds the fixed cost of rounds to about 5% of a core (journal/fleet-tail.md).
const servingRoundInterval = 20 * time.Millisecond

// chooseLogFileSystem keeps the syncs of the log from holding an only core.
func chooseLogFileSystem() vfs.FS {
	if machine.GetCoreCount() == 1 {
		return device.NewLogFileSystem()
	}
	return vfs.Default
}

// getRoundInterval spaces the rounds of replication while they would compete with queries for an only core.
func (s *server) getRoundInterval() time.Duration {
	if s.db.IsServing() && machine.GetCoreCount() == 1 {
		return servingRoundInterval
	}
	return 0
}
