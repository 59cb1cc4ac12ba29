package store

import (
	"context"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

// maxInsertCheckBytes keeps a check from taking a prepare over the size limit of a log entry.
const maxInsertCheckBytes = 8 << 20

// removeLargeWrites returns a large encoded PrepareRequest without its writes, which decoding would copy. It returns a small one as it is.
func removeLargeWrites(request []byte) []byte {
	if len(request) < yieldingWriteBytes {
		return request
	}
	return storepb.RemoveWrites(request)
}

// addInsertCheck reads the files that the prepare in command would, and appends the result to it.
func (s *server) addInsertCheck(ctx context.Context, group *mvcc.Group, command []byte) ([]byte, error) {
	check, err := group.CheckInserts(ctx, storepb.FindWrites(command[1:]), s.reads.FindSettledKeys)
	if err != nil || proto.Size(check) > maxInsertCheckBytes {
		return command, err
	}
	return proto.MarshalOptions{}.MarshalAppend(command, &storepb.PrepareRequest{InsertCheck: check})
}
