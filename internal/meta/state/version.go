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

func (s *state) raiseVersion(request *metapb.ClusterVersion) (*metapb.ClusterVersion, error) {
	s.clusterVersion = max(s.clusterVersion, request.Version)
	return &metapb.ClusterVersion{Version: s.clusterVersion}, nil
}
