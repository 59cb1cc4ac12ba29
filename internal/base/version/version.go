// Package version identifies the build, and the cluster versions that it implements.
//
// A cluster version is a set of messages, log commands and stored formats. Meta records the active one. A new cluster
// starts at the newest, and `ordex admin upgrade` raises it once every node implements the next. Code that sends or writes
// anything that a version adds first asks transport.Node.GetClusterVersion, so old and new builds can
// share a cluster, and a node can return to the old build until the upgrade.
//
// Data from below Supported.Oldest needs a full stop. Meta then raises it to the newest version before it serves anything.
package version

import "runtime/debug"

// Cluster is a cluster version.
type Cluster uint8

// The versions are described in docs/internals/formats.md. Data of versions 1 and 2 opens, but no node runs at them.
const (
	// Unknown is what a node reports until it has learned the active version.
	Unknown Cluster = 0
	// Integrity is the version of release 0.3.
	Integrity Cluster = 3
	// Sale is the version of release 0.4. Every message, log command and format that release 0.3 lacks requires it.
	Sale Cluster = 4
	// Correctness is required by every message, log command and format that release 0.4 lacks or would apply differently.
	Correctness Cluster = 5
)

// Range is an inclusive interval of cluster versions.
type Range struct{ Oldest, Newest Cluster }

// Supported lists the versions at which this build can run.
var Supported = Range{Oldest: Integrity, Newest: Correctness}

// GetBuild returns the module version of the binary, which for an untagged commit contains its hash.
func GetBuild() string {
	if info, found := debug.ReadBuildInfo(); found {
		return info.Main.Version
	}
	return "unknown"
}
