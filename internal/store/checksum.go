package store

import (
	"bytes"
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

// handleChecksum digests what a query would read, so it does not depend on how far a replica has
// resolved intents or collected garbage.
func (s *readService) handleChecksum(ctx context.Context, request *storepb.ChecksumRequest) (*storepb.ChecksumReply, error) {
	prefix := readwire.AppendHeader(nil, &readwire.Header{
		Timestamp: request.Timestamp, RouteVersion: request.RouteVersion, MaxBytes: 2 * storepb.MaxWritesBytes, Bulk: true,
	})
	prefix = readwire.AppendGroup(prefix, readwire.Group{ID: request.GroupId, RequiredTerm: request.RequiredTerm, RequiredIndex: request.RequiredIndex})
	digest, reply := xxhash.New(), &storepb.ChecksumReply{}
	for _, span := range request.Spans {
		for start, isComplete := span.Start, false; !isComplete; {
			err := s.executeDeferred(ctx, [][]byte{readwire.AppendSpan(prefix, start, span.End, 0)}, s.bulkSlots, replySink{add: func(message []byte) error {
				result, err := decodeOnlyResult(message)
				if err != nil {
					return fmt.Errorf("read group %d on store %d: %w", request.GroupId, s.server.identity.StoreID, err)
				}
				_, _ = digest.Write(result.Data)
				for key, _, rest := readwire.NextEntry(result.Data); key != nil; key, _, rest = readwire.NextEntry(rest) {
					reply.KeyCount++
				}
				start, isComplete = bytes.Clone(result.ResumeKey), result.Code == readwire.Complete
				return nil
			}})
			if err != nil {
				return nil, err
			}
		}
	}
	reply.Checksum = digest.Sum64()
	return reply, nil
}

// decodeOnlyResult returns the result of a reply for one span, or an error if it made no progress.
func decodeOnlyResult(message []byte) (readwire.Result, error) {
	var reader readwire.ReplyReader
	var result readwire.Result
	if err := reader.Reset(message); err != nil {
		return result, err
	}
	if err := reader.Next(&result); err != nil {
		return result, err
	}
	if result.Code != readwire.Complete && len(result.ResumeKey) == 0 {
		return result, fmt.Errorf("%v %s", result.Code, result.Data)
	}
	return result, nil
}
