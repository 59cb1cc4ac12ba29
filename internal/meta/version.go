package meta

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/meta/state"
	"ordex.invalid/ordex.git/internal/replication"
)

const fullStopPollInterval = time.Second

// versionedMachine passes the cluster version of its state to node, and stops the member at a version that the build lacks.
type versionedMachine struct {
	*state.Machine
	node *transport.Node
}

// Apply implements replication.StateMachine.
func (m versionedMachine) Apply(entries []replication.Entry) error {
	return cmp.Or(m.Machine.Apply(entries), m.adoptClusterVersion())
}

// RestoreSnapshot implements replication.StateMachine.
func (m versionedMachine) RestoreSnapshot(position replication.Position, reader io.Reader) error {
	return cmp.Or(m.Machine.RestoreSnapshot(position, reader), m.adoptClusterVersion())
}

func (m versionedMachine) adoptClusterVersion() error {
	active, newest := m.GetClusterVersion(), m.node.Config().Versions.Newest
	if active > newest {
		return fmt.Errorf("the cluster has been upgraded to version %d, but this binary implements only version %d", active, newest)
	}
	m.node.RaiseClusterVersion(active)
	return nil
}

// raiseUnsupportedVersion activates the newest version in a new cluster, and in one whose version this build cannot run.
// The latter could not return to its build from any supported version, so it has no use for an older one.
func (s *server) raiseUnsupportedVersion(ctx context.Context) error {
	supported := s.node.Config().Versions
	if s.machine.GetClusterVersion() >= supported.Oldest {
		return nil
	}
	if s.machine.GetClusterID() != 0 {
		for err := s.checkFullStop(ctx); err != nil; err = s.checkFullStop(ctx) {
			slog.Error("meta serves nothing until the processes of the older build have stopped", "error", err)
			if err := wait.Sleep(ctx, fullStopPollInterval); err != nil {
				return err
			}
		}
		slog.Info("upgrading the data of an earlier release", "cluster_version", supported.Newest)
	}
	return s.propose(ctx, metapb.MethodRaiseVersion, &metapb.ClusterVersion{Version: uint32(supported.Newest)}, nil)
}

// checkFullStop fails while a store or a member runs an older build, so that an operator who has begun a rolling restart
// can still go back. Safety does not depend on it: the handshake refuses such a node.
func (s *server) checkFullStop(ctx context.Context) error {
	local := version.Range{Newest: s.node.Config().Versions.Newest}
	// A store of this build answers no handshake before it has registered.
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	var probes errgroup.Group
	for name, address := range s.listServerAddresses() {
		probes.Go(func() error {
			if remote, err := s.node.ProbeVersions(ctx, address); err == nil && remote.Newest < local.Newest {
				return fmt.Errorf("%s: %w", name, &transport.VersionError{Local: local, Remote: remote})
			}
			return nil
		})
	}
	return probes.Wait()
}

// checkPausedProcesses fails if a process without version target is connected, but does not answer. It can be a gateway that the leader
// has forgotten or never heard. That would stay ready after the upgrade, while all its statements fail.
func (s *server) checkPausedProcesses(ctx context.Context, target version.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, conn := range s.node.ListOlderConnections(target) {
		calls.Go(func() error {
			if _, err := s.node.DescribePeer(ctx, conn); err != nil && ctx.Err() != nil && conn.IsConnected() {
				return fmt.Errorf("the process that has connected from %s lacks cluster version %d, and does not answer: stop it, or upgrade its binary",
					conn.GetRemoteAddress(), target)
			}
			return nil
		})
	}
	return calls.Wait()
}

func (l *leader) upgradeCluster(ctx context.Context, _ *metapb.Empty) (*metapb.ClusterVersion, error) {
	if err := wait.Sleep(ctx, time.Until(l.gateways.getReconnectTime())); err != nil {
		return nil, err
	}
	listing, err := l.listNodes(ctx, nil)
	if err != nil {
		return nil, err
	}
	target := &metapb.ClusterVersion{Version: listing.ClusterVersion}
	for _, node := range listing.Nodes {
		target.Version = max(target.Version, node.NewestVersion)
	}
	for _, node := range listing.Nodes {
		if node.NewestVersion == 0 {
			return nil, fmt.Errorf("%s does not answer: start it or remove it from the cluster", node.Name)
		}
		if node.NewestVersion < target.Version {
			return nil, fmt.Errorf("%s implements cluster version %d, expected %d: upgrade its binary", node.Name, node.NewestVersion, target.Version)
		}
	}
	if err := l.checkPausedProcesses(ctx, version.Cluster(target.Version)); err != nil {
		return nil, err
	}
	active := &metapb.ClusterVersion{}
	if err := l.propose(ctx, metapb.MethodRaiseVersion, target, active); err != nil {
		return nil, err
	}
	_, err = l.listNodes(ctx, nil) // The calls announce the version.
	return active, err
}
