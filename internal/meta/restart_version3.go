package meta

import (
	"bytes"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/meta/state"
)

// adoptLoggedVersion3 finds a version that no checkpoint has yet. A member applies its log only once there is a leader, and a
// restarted member of release 0.3 reports version 2 until then, so the two would otherwise refuse to elect one together.
func (s *server) adoptLoggedVersion3(commands [][]byte) {
	header := state.WrapCommand(metapb.MethodRaiseToVersion3, nil)
	if slices.ContainsFunc(commands, func(command []byte) bool { return bytes.HasPrefix(command, header) }) {
		s.node.RaiseClusterVersion(version.Integrity)
	}
}
