package meta

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// describeTimeout is how long a node has to describe itself.
const describeTimeout = time.Second

// adoptClusterVersion makes the handshakes of this member require the version in its state.
func (s *server) adoptClusterVersion() error {
	active, newest := s.machine.GetClusterVersion(), s.node.Config().Versions.Newest
	if active > newest {
		return fmt.Errorf("the cluster has been upgraded to version %d, but this binary implements only version %d", active, newest)
	}
	s.node.RaiseClusterVersion(active)
	return nil
}

// listPeers returns every node that may take part in the cluster, by name.
func (l *leader) listPeers() map[string]transport.Caller {
	peers := map[string]transport.Caller{}
	for _, address := range l.config.MetaAddresses {
		peers["meta "+address] = l.node.GetPeer(address, transport.ClassControl)
	}
	for _, store := range l.machine.GetView().Topology.ListStores() {
		if store.Membership != metapb.Membership_MEMBERSHIP_REMOVED && !store.Replaced {
			peers["store "+store.Address] = l.node.GetPeer(store.Address, transport.ClassControl)
		}
	}
	for gatewayID, conn := range l.gateways.getConns() {
		if !l.gateways.hasExited(gatewayID, time.Now()) {
			peers[metapb.GatewayNamePrefix+conn.GetRemoteAddress()] = conn
		}
	}
	return peers
}

func (l *leader) listNodes(ctx context.Context, _ *metapb.Empty) (*metapb.NodesReply, error) {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	reply := &metapb.NodesReply{ClusterVersion: uint32(l.node.GetClusterVersion())}
	peers := l.listPeers()
	var calls sync.WaitGroup
	for _, name := range slices.Sorted(maps.Keys(peers)) {
		node := &metapb.NodeDescription{Name: name}
		reply.Nodes = append(reply.Nodes, node)
		calls.Go(func() {
			if description, err := l.node.DescribePeer(ctx, peers[name]); err == nil {
				node.Build, node.NewestVersion = description.Build, uint32(description.NewestVersion)
				node.CertificateExpiry = description.CertificateExpiry
			}
		})
	}
	calls.Wait()
	return reply, nil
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
	active := &metapb.ClusterVersion{}
	if err := l.propose(ctx, metapb.MethodRaiseVersion, target, active); err != nil {
		return nil, err
	}
	if err := l.adoptClusterVersion(); err != nil {
		return nil, err
	}
	_, err = l.listNodes(ctx, nil) // The calls announce the version.
	return active, err
}
