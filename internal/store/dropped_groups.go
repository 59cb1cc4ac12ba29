package store

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/filesync"
)

// droppedGroupsFile holds a storepb.DroppedGroups and its checksum. With it, a meta that has lost entries tells a dropped group from
// a silent one, and a meta on old directories learns that it is behind.
const droppedGroupsFile = "dropped-groups-v1"

// recordDroppedGroups saves the list of each reply of meta with a new timestamp, until ctx ends.
func (s *server) recordDroppedGroups(ctx context.Context, replies <-chan *metapb.HeartbeatReply) {
	saved := s.readDroppedGroups()
	for {
		select {
		case <-ctx.Done():
			return
		case reply := <-replies:
			saved = s.saveDroppedGroups(saved, reply)
		}
	}
}

// saveDroppedGroups returns the list in the file. It ignores an older one, which can be of a history that a recovery has discarded.
func (s *server) saveDroppedGroups(saved *storepb.DroppedGroups, reply *metapb.HeartbeatReply) *storepb.DroppedGroups {
	if reply.Timestamp <= saved.GetTimestamp() {
		return saved
	}
	next := &storepb.DroppedGroups{Timestamp: reply.Timestamp, GroupIds: reply.DroppedGroupIds, GroupIdBitmap: reply.GroupIdBitmap, ClusterId: s.identity.ClusterID}
	if saved != nil && saved.Timestamp < reply.LostHistoryEnd {
		next.BeforeRecovery = proto.CloneOf(saved)
		next.BeforeRecovery.BeforeRecovery = nil
	} else if reply.LostHistoryEnd != 0 {
		next.BeforeRecovery = saved.GetBeforeRecovery()
	}
	encoded, _ := proto.Marshal(next) // It fails only for a string.
	encoded = binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
	path := filepath.Join(s.config.DataDirectory, droppedGroupsFile)
	if err := filesync.ReplaceFile(s.config.getFileSystem(), path, path+".tmp", encoded); err != nil {
		slog.Debug("saving the dropped groups failed", "error", err)
		return saved
	}
	return next
}

// readDroppedGroups returns nil if the file is absent, damaged or of another cluster, which only makes a recovery wait for those groups.
func (s *server) readDroppedGroups() *storepb.DroppedGroups {
	data, err := filesync.ReadFile(s.config.getFileSystem(), filepath.Join(s.config.DataDirectory, droppedGroupsFile))
	dropped, end := &storepb.DroppedGroups{}, len(data)-crc32.Size
	if err != nil || end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) || proto.Unmarshal(data[:end], dropped) != nil ||
		dropped.ClusterId != s.identity.ClusterID {
		return nil
	}
	return dropped
}
