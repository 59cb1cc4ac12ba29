package metapb

import "ordex.invalid/ordex.git/internal/base/transport"

// Methods of the leader that concern the builds of all nodes.
const (
	MethodListNodes      transport.Method = 206 // Empty; NodesReply
	MethodUpgradeCluster transport.Method = 207 // Empty; ClusterVersion
	// MethodRaiseVersion is the log command that activates a version. A build of version 3 does not know it, and so applies
	// no later command.
	MethodRaiseVersion transport.Method = 210 // ClusterVersion; ClusterVersion
	// MethodRaiseToVersion2 and MethodRaiseToVersion3 are that command in the logs of older builds.
	MethodRaiseToVersion2 transport.Method = 208 // ClusterVersion; ClusterVersion
	MethodRaiseToVersion3 transport.Method = 209 // ClusterVersion; ClusterVersion
)
