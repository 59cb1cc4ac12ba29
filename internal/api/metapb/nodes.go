package metapb

import "ordex.invalid/ordex.git/internal/base/transport"

// Methods of the leader that concern the builds of all nodes.
const (
	MethodListNodes      transport.Method = 206 // Empty; NodesReply
	MethodUpgradeCluster transport.Method = 207 // Empty; ClusterVersion
	// MethodRaiseVersion is the log command that MethodUpgradeCluster proposes.
	MethodRaiseVersion transport.Method = 208 // ClusterVersion; ClusterVersion
)
