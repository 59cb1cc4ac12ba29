package state

import (
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
)

// GetClusterVersion returns the last version that an upgrade activated, or 0 if there was none.
func (m *Machine) GetClusterVersion() version.Cluster {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return version.Cluster(m.state.clusterVersion)
}

func (s *state) hasVersion(required version.Cluster) bool {
	return s.clusterVersion >= uint32(required)
}

// raiseVersion is the only command that changes the version, so a migration of meta's state belongs here.
// The previous version may be any earlier one, and is 0 for a new cluster.
func (s *state) raiseVersion(request *metapb.ClusterVersion) (*metapb.ClusterVersion, error) {
	if !s.keepsHistory() {
		s.history.oldestTimestamp = s.view.Timestamp
	}
	// A search that began at an older version must go on following the destinations of moves. Any move may have been lost.
	if !s.hasVersion(version.Correctness) && request.Version >= uint32(version.Correctness) && s.recovery.HasOutdatedCatalog && len(s.recovery.SearchedGroupIds) > 0 {
		s.recovery.KnownTimestamp = 1
	}
	s.clusterVersion = max(s.clusterVersion, request.Version)
	return &metapb.ClusterVersion{Version: s.clusterVersion}, nil
}
