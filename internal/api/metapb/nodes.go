package metapb

import (
	"strings"

	"ordex.invalid/ordex.git/internal/base/transport"
)

// Methods of the leader that concern the builds of all nodes.
const (
	MethodListNodes      transport.Method = 206 // Empty; NodesReply
	MethodUpgradeCluster transport.Method = 207 // Empty; ClusterVersion
	// MethodRaiseVersion is the log command that MethodUpgradeCluster proposes. A build of version 2 does not know it, and so applies
	// no later command.
	MethodRaiseVersion transport.Method = 209 // ClusterVersion; ClusterVersion
	// MethodRaiseToVersion2 is that command in the logs of such builds.
	MethodRaiseToVersion2 transport.Method = 208 // ClusterVersion; ClusterVersion
)

// GatewayNamePrefix precedes the address in the name of a gateway's NodeDescription.
const GatewayNamePrefix = "gateway "

// IsGateway reports whether the node is a gateway.
func (n *NodeDescription) IsGateway() bool { return strings.HasPrefix(n.Name, GatewayNamePrefix) }
