package store

import (
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

// handleChecksum digests what a query would read, so it does not depend on where a replica keeps it (I19).
func (s *server) handleChecksum(ctx context.Context, request *storepb.ChecksumRequest) (*storepb.ChecksumReply, error) {
	snapshot, err := s.openSnapshot(ctx, &storepb.SnapshotRef{
		GroupId: request.GroupId, Timestamp: request.Timestamp, RouteVersion: request.RouteVersion,
		RequiredTerm: request.RequiredTerm, RequiredIndex: request.RequiredIndex,
	})
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	digest, reply := xxhash.New(), &storepb.ChecksumReply{}
	var entry []byte
	for _, span := range request.Spans {
		err := snapshot.Scan(span.Start, span.End, func(key, value []byte) bool {
			entry = readwire.AppendEntry(entry[:0], key, value)
			_, _ = digest.Write(entry)
			reply.KeyCount++
			return true
		})
		if err != nil {
			return nil, fmt.Errorf("read group %d on store %d: %w", request.GroupId, s.identity.StoreID, err)
		}
	}
	reply.Checksum = digest.Sum64()
	return reply, nil
}
