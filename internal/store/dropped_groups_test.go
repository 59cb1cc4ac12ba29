package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

func TestStoreKeepsOnlyTheNewestIntactListOfItsClustersDroppedGroups(t *testing.T) {
	s := &server{config: Config{DataDirectory: t.TempDir()}, identity: identity{ClusterID: 1}}
	saved := s.saveDroppedGroups(nil, &metapb.HeartbeatReply{Timestamp: 20, DroppedGroupIds: []uint32{4, 5}})
	s.saveDroppedGroups(saved, &metapb.HeartbeatReply{Timestamp: 10, DroppedGroupIds: []uint32{4}})
	require.Equal(t, []uint32{4, 5}, s.readDroppedGroups().GetGroupIds())

	s.identity.ClusterID = 2
	require.Nil(t, s.readDroppedGroups())

	s.identity.ClusterID = 1
	path := filepath.Join(s.config.DataDirectory, droppedGroupsFile)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[1] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
	require.Nil(t, s.readDroppedGroups())
}

func TestStoreKeepsTheListOfALostHistoryDuringItsSearch(t *testing.T) {
	s := &server{config: Config{DataDirectory: t.TempDir()}}
	saved := s.saveDroppedGroups(nil, &metapb.HeartbeatReply{Timestamp: 20, DroppedGroupIds: []uint32{4}})
	for _, timestamp := range []uint64{101, 102} {
		saved = s.saveDroppedGroups(saved, &metapb.HeartbeatReply{Timestamp: timestamp, LostHistoryEnd: 100})
		require.Equal(t, []uint32{4}, s.readDroppedGroups().BeforeRecovery.GetGroupIds())
	}
	s.saveDroppedGroups(saved, &metapb.HeartbeatReply{Timestamp: 103})
	require.Nil(t, s.readDroppedGroups().BeforeRecovery)
}
