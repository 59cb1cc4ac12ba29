package transport

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"ordex.invalid/ordex.git/internal/base/version"
)

// GetClusterVersion returns a version that meta has activated, or the oldest supported one until the node has learned of any.
func (n *Node) GetClusterVersion() version.Cluster {
	return max(version.Cluster(n.clusterVersion.Load()), n.config.Versions.Oldest)
}

// RaiseClusterVersion records that meta has activated a version. Builds that lack it lose their connections, and can open no others.
// It ignores an unsupported version, which meta has only until its leader raises it.
func (n *Node) RaiseClusterVersion(active version.Cluster) {
	if active < n.config.Versions.Oldest || uint32(active) <= n.clusterVersion.Load() {
		return
	}
	n.mutex.Lock()
	n.clusterVersion.Store(max(n.clusterVersion.Load(), uint32(active)))
	n.mutex.Unlock()
	for _, c := range n.listConnections() {
		c.checkPeer()
	}
}

// ListOlderConnections returns the accepted connections that RaiseClusterVersion(active) would close.
func (n *Node) ListOlderConnections(active version.Cluster) []*Conn {
	return slices.DeleteFunc(n.listConnections(), func(c *Conn) bool { return c.isDialer || c.link.remote.versions.Newest >= active })
}

// getVersions returns the versions for a hello. Peers adopt Oldest as active, so it is version.Unknown until the node has learned it.
func (n *Node) getVersions() version.Range {
	return version.Range{Oldest: version.Cluster(n.clusterVersion.Load()), Newest: n.config.Versions.Newest}
}

// VersionError means that a node and its peer share no cluster version.
type VersionError struct {
	// Local and Remote are the versions of the two hellos.
	Local, Remote version.Range
}

func (e *VersionError) Error() string {
	switch {
	case e.Local.Newest < e.Remote.Oldest:
		return fmt.Sprintf("this binary implements cluster version %d, but the peer requires %d: upgrade it", e.Local.Newest, e.Remote.Oldest)
	case e.Local.Oldest != version.Unknown:
		return fmt.Sprintf("the peer implements cluster version %d, but %d is required: upgrade its binary", e.Remote.Newest, e.Local.Oldest)
	}
	text := fmt.Sprintf("the peer runs at cluster version %d, which this binary cannot join: to upgrade, stop every process of the cluster, "+
		"and then start them all with this binary", e.Remote.Oldest)
	if e.Remote.Newest > e.Remote.Oldest {
		text += "; or first run 'ordex admin upgrade' with the peer's binary, and then restart one process at a time"
	}
	return text + " (docs/upgrading.md)"
}

// checkVersions refuses a peer that may run at a version which this build lacks. A peer that has just started reports the oldest
// version of its build, and is accepted if this node can tell it of a later one.
func (n *Node) checkVersions(local, remote version.Range) error {
	active := max(local.Oldest, remote.Oldest)
	if active != version.Unknown && (active < n.config.Versions.Oldest || active > min(local.Newest, remote.Newest)) {
		return &VersionError{Local: local, Remote: remote}
	}
	return nil
}

// ProbeVersions returns the versions in the hello of the node at address, even if the two nodes refuse each other.
func (n *Node) ProbeVersions(ctx context.Context, address string) (version.Range, error) {
	l, err := n.dial(ctx, address, ClassControl, 0)
	if refusal, isRefusal := errors.AsType[*VersionError](err); isRefusal {
		return refusal.Remote, nil
	} else if err != nil {
		return version.Range{}, err
	}
	l.socket.Close()
	return l.remote.versions, nil
}
