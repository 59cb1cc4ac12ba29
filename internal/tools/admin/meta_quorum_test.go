package admin_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// waitUntilMetaAnswers tolerates the errors of a meta without a leader.
func (f *fixture) waitUntilMetaAnswers() {
	require.Eventually(f.t, func() bool {
		_, err := f.GetStatus(f.t.Context())
		return err == nil
	}, testTimeout, 100*time.Millisecond)
}

func hasFiveVoters(status *admin.Status) bool {
	return len(status.MetaMembers) == 5 &&
		!slices.ContainsFunc(status.MetaMembers, func(member admin.MemberStatus) bool { return member.State != "leader" && member.State != "follower" })
}

func TestMetaResumesWhenOneOfThreeKilledProcessesReturns(t *testing.T) {
	f := newFixtureWith(t, cluster.Options{Flags: map[cluster.Role][]string{cluster.RoleMeta: {"--runtime-dir", t.TempDir()}}})
	f.waitUntil(hasFiveVoters)
	for _, member := range f.cluster.Metas[:3] {
		member.Kill()
	}
	require.NoError(t, f.cluster.Metas[0].Start())
	f.waitUntilMetaAnswers()
	f.requireIntact()
}
