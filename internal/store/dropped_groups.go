package store

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/filesync"
)

// droppedGroupsFile holds a storepb.DroppedGroups and its checksum. With it, a meta that has lost entries tells a dropped group from
// a silent one.
const droppedGroupsFile = "dropped-groups-v1"

// recordDroppedGroups saves each change of the list in meta's replies, until ctx ends.
func (s *server) recordDroppedGroups(ctx context.Context, replies <-chan *metapb.HeartbeatReply) {
	path := filepath.Join(s.config.DataDirectory, droppedGroupsFile)
	var savedIDs []uint32
	for {
		select {
		case <-ctx.Done():
			return
		case reply := <-replies:
			if len(reply.DroppedGroupIds) == 0 || slices.Equal(reply.DroppedGroupIds, savedIDs) {
				continue
			}
			encoded, _ := proto.Marshal(&storepb.DroppedGroups{Timestamp: reply.Timestamp, GroupIds: reply.DroppedGroupIds}) // It fails only for a string.
			encoded = binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
			if err := filesync.ReplaceFile(s.config.getFileSystem(), path, path+".tmp", encoded); err != nil {
				slog.Debug("saving the dropped groups failed", "error", err)
			} else {
				savedIDs = reply.DroppedGroupIds
			}
		}
	}
}

// readDroppedGroups returns nil if the file is absent or damaged, which only makes a recovery wait for those groups.
func (s *server) readDroppedGroups() *storepb.DroppedGroups {
	data, err := filesync.ReadFile(s.config.getFileSystem(), filepath.Join(s.config.DataDirectory, droppedGroupsFile))
	dropped, end := &storepb.DroppedGroups{}, len(data)-crc32.Size
	if err != nil || end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) || proto.Unmarshal(data[:end], dropped) != nil {
		return nil
	}
	return dropped
}
