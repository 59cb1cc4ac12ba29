package meta

import (
	"context"
	"sync"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/replication"
)

// snapshotScratch is the memory for building one reply.
type snapshotScratch struct {
	reply    []byte
	members  []replication.Member
	voterIDs []uint64
}

var snapshotScratches = sync.Pool{New: func() any { return &snapshotScratch{} }}

// handleSnapshot answers with the latest timestamp. A quorum must confirm the leadership (I1): either
// the gateway asks witnesses beside this call, or the replica does, once for all concurrent calls.
func (s *server) handleSnapshot(encoded []byte, responder transport.Responder) {
	request, err := feed.DecodeRequest(encoded)
	switch {
	case err != nil:
		responder.Reply(metapb.EncodeReply(nil, err))
	case request.HasWitnesses:
		s.sendSnapshot(request.Since, responder)
	default:
		s.replica.ReadIndexAsync(func(_ replication.Position, err error) {
			if err != nil {
				responder.Reply(metapb.EncodeReply(nil, metapb.ErrRetry))
				return
			}
			s.sendSnapshot(request.Since, responder)
		})
	}
}

// sendSnapshot sends the leader's claim and the changes after since. It does not block.
func (s *server) sendSnapshot(since uint64, responder transport.Responder) {
	scratch := snapshotScratches.Get().(*snapshotScratch)
	defer snapshotScratches.Put(scratch)
	claim, err := s.readClaim(scratch)
	if err != nil {
		responder.Reply(metapb.EncodeReply(nil, err))
		return
	}
	snapshotCount.Inc()
	var isIncremental bool
	scratch.reply, isIncremental = s.machine.AppendSnapshotReply(claim.AppendTo(append(scratch.reply[:0], metapb.ReplyOK)), since)
	if isIncremental {
		responder.Reply(scratch.reply)
	} else {
		go s.sendCompleteView(claim.AppendTo([]byte{metapb.ReplyOK}), responder)
	}
}

func (s *server) sendCompleteView(prefix []byte, responder transport.Responder) {
	view := s.machine.GetView()
	reply, err := feed.AppendCompleteReply(prefix, &view, s.machine.GetClusterID())
	if err != nil {
		reply = metapb.EncodeReply(nil, err)
	}
	responder.Reply(reply)
}

// streamView sends a confirmed snapshot reply with the complete view.
func (s *server) streamView(ctx context.Context, stream *transport.Stream) error {
	if _, err := s.replica.ReadIndex(ctx); err != nil {
		return err
	}
	claim, err := s.readClaim(&snapshotScratch{})
	if err != nil {
		return err
	}
	view := s.machine.GetView()
	return feed.SendCompleteReply(claim.AppendTo(nil), &view, s.machine.GetClusterID(), stream.Send)
}

// readClaim must precede the reading of the state, which thus has everything acknowledged in the claim's term so far.
func (s *server) readClaim(scratch *snapshotScratch) (feed.Claim, error) {
	claim := feed.Claim{ReplicaIDs: scratch.voterIDs[:0]}
	claim.Term, scratch.members = s.replica.AppendMembers(scratch.members[:0])
	if claim.Term == 0 || s.leader.Load() == nil {
		return claim, metapb.ErrRetry
	}
	for _, member := range scratch.members[1:] {
		if member.IsVoter {
			claim.ReplicaIDs = append(claim.ReplicaIDs, member.ReplicaID)
		}
	}
	scratch.voterIDs = claim.ReplicaIDs
	return claim, nil
}

// handleWitness tells a gateway this member's Raft ID and term.
func (s *server) handleWitness(_ []byte, responder transport.Responder) {
	replicaID, term := s.replica.GetWitness()
	responder.Reply(feed.Claim{Term: term, ReplicaIDs: []uint64{replicaID}}.AppendTo(append(make([]byte, 0, 32), metapb.ReplyOK)))
}
