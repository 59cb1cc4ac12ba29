package store

import (
	"context"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

const (
	// writesField is the field number of PrepareRequest.writes.
	writesField = 5
	// maxInsertCheckBytes keeps a check from taking a prepare over the size limit of a log entry.
	maxInsertCheckBytes = 8 << 20
)

// findWrites returns the writes of an encoded PrepareRequest without copying them, or nil.
func findWrites(request []byte) (writes []byte) {
	for {
		number, wireType, size := protowire.ConsumeField(request)
		if size < 0 {
			return writes
		}
		if number == writesField && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(request)
			writes, _ = protowire.ConsumeBytes(request[tagSize:])
		}
		request = request[size:]
	}
}

// addInsertCheck reads the files that the prepare in command would, and appends the result to it.
func (s *server) addInsertCheck(ctx context.Context, group *mvcc.Group, command []byte) ([]byte, error) {
	check, err := group.CheckInserts(ctx, findWrites(command[1:]), s.reads.FindSettledKeys)
	if err != nil || proto.Size(check) > maxInsertCheckBytes {
		return command, err
	}
	return proto.MarshalOptions{}.MarshalAppend(command, &storepb.PrepareRequest{InsertCheck: check})
}
