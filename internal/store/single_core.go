package store

import (
	"time"

	"ordex.invalid/ordex.git/internal/base/machine"
)

// servingRoundInterval holds the fixed cost of rounds to about 5% of a core (journal/decisions/fleet-tail.md).
const servingRoundInterval = 20 * time.Millisecond

// getRoundInterval spaces the rounds of replication while they would compete with queries for an only core.
func (s *server) getRoundInterval() time.Duration {
	if s.db.IsServing() && machine.GetCoreCount() == 1 {
		return servingRoundInterval
	}
	return 0
}
