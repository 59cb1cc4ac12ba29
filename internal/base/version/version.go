// Package version identifies the build, and the cluster versions that it implements.
//
// A cluster version is a set of messages, log commands and stored formats. Meta records the active one. A new cluster
// starts at the newest, and `ordex admin upgrade` raises it once every node implements the next. Code that sends or writes
// anything that a version adds first asks transport.Node.GetClusterVersion, so old and new builds can
// share a cluster, and a node can return to the old build until the upgrade.
package version

import "runtime/debug"

// Cluster is a cluster version.
type Cluster uint8

// Segments adds segment files, lock modes and bulk jobs. Version 1 had no gate, so it is upgraded by a full stop.
const Segments Cluster = 2

// Integrity adds the messages and log commands that docs/internals/formats.md lists for version 3.
const Integrity Cluster = 3

// Range is an inclusive interval of cluster versions.
type Range struct{ Oldest, Newest Cluster }

// Supported lists the versions at which this build can run.
var Supported = Range{Oldest: Segments, Newest: Integrity}

// GetBuild returns the module version of the binary, which for an untagged commit contains its hash.
func GetBuild() string {
	if info, found := debug.ReadBuildInfo(); found {
		return info.Main.Version
	}
	return "unknown"
}
