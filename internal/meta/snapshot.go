package meta

import (
	"sync"

	"ordex/internal/meta/feed"
	"ordex/internal/meta/metapb"
	"ordex/internal/replication"
	"ordex/internal/transport"
)

var replyBuffers = sync.Pool{New: func() interface{} { return new([]byte) }}

// handleSnapshot answers with the latest timestamp once a quorum has confirmed the leadership (I1).
// The replica shares one confirmation between concurrent calls.
func (s *server) handleSnapshot(request []byte, responder transport.Responder) {
	since, err := feed.DecodeRequest(request)
	if err == nil && s.leader.Load() == nil {
		err = metapb.ErrRetry
	}
	if err != nil {
		responder.Reply(metapb.EncodeReply(nil, err))
		return
	}
	s.replica.ReadIndexAsync(func(_ replication.Position, err error) {
		if err != nil {
			responder.Reply(metapb.EncodeReply(nil, metapb.ErrRetry))
			return
		}
		s.sendSnapshot(since, responder)
	})
}

// sendSnapshot sends the changes after since. It does not block.
func (s *server) sendSnapshot(since uint64, responder transport.Responder) {
	snapshotCount.Inc()
	buffer := replyBuffers.Get().(*[]byte)
	defer replyBuffers.Put(buffer)
	var isIncremental bool
	if *buffer, isIncremental = s.machine.AppendSnapshotReply(append((*buffer)[:0], metapb.ReplyOK), since); isIncremental {
		responder.Reply(*buffer)
		return
	}
	go func() {
		view := s.machine.GetView()
		reply, err := feed.AppendCompleteReply([]byte{metapb.ReplyOK}, &view, s.machine.GetClusterID())
		if err != nil {
			reply = metapb.EncodeReply(nil, err)
		}
		responder.Reply(reply)
	}()
}
