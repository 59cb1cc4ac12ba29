package replication

import "slices"

// metaSilenceTicks is how long a store gets no instructions before it is a poor leader. Meta sends them once a second.
const metaSilenceTicks = 15

// lacksMetaContact is false for a member of meta.
func (r *Replica) lacksMetaContact() bool {
	return r.groupID != metaGroupID && r.host.tick.Load()-r.host.instructionTick.Load() > metaSilenceTicks
}

// resignIfMetaIsSilent hands the group to a store that meta reaches, since only a leader carries out an assignment. It
// waits, because stores notice at different times that all of meta has gone or returned.
func (m *member) resignIfMetaIsSilent() {
	l := m.leading
	if !m.lacksMetaContact() || !slices.ContainsFunc(m.configuration.peers, m.canLeadWell) {
		l.metaSilenceTickCount = 0
		return
	}
	l.metaSilenceTickCount++
	if l.metaSilenceTickCount >= metaSilenceTicks {
		m.resign(m.canLeadWell)
	}
}
