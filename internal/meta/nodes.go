package meta

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// describeTimeout is how long a node has to describe itself.
const describeTimeout = time.Second

// listServerAddresses returns the addresses of the meta members and the stores, by name.
func (s *server) listServerAddresses() map[string]string {
	addresses := map[string]string{}
	for _, address := range s.config.MetaAddresses {
		addresses["meta "+address] = address
	}
	for _, store := range s.machine.GetView().Topology.ListStores() {
		if store.Membership != metapb.Membership_MEMBERSHIP_REMOVED && !store.Replaced {
			addresses["store "+store.Address] = store.Address
		}
	}
	return addresses
}

// listPeers returns every node that may take part in the cluster, by name.
func (l *leader) listPeers() map[string]transport.Caller {
	peers := map[string]transport.Caller{}
	for name, address := range l.listServerAddresses() {
		peers[name] = l.node.GetPeer(address, transport.ClassControl)
	}
	for gatewayID, conn := range l.gateways.getConns() {
		if !l.gateways.hasExited(gatewayID, time.Now()) {
			peers["gateway "+conn.GetRemoteAddress()] = conn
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
