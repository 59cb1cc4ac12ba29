package exec

import (
	"bytes"

	"ordex.invalid/ordex.git/internal/gateway/kv"
)

const (
	// positionOverheadBytes covers a position and its bookkeeping in a kv.Batch.
	positionOverheadBytes = 288
	// maxPageCount is where position.pageCount saturates.
	maxPageCount = 20
	// maxStallCount is where position.stallCount saturates. The position is then requested alone.
	maxStallCount = 2
)

// positionState is the progress of the read of a position's bounds.
//
//	From              To           When
//	unrequested       requested    a page with the position starts
//	requested         ready        the reply has entries, or moves the resume key
//	requested         unrequested  the reply left the position out
//	requested         done         the reply is complete and has no entries
//	ready             done         a cursor takes a complete reply
//	ready             unrequested  a cursor or the backlog takes a partial reply; the bounds narrow
//	requested, ready  unrequested  read-ahead is discarded
//	done              unrequested  the same, if the position has a backlog; the bounds widen again
//	any               done         a LIMIT skips the position, or the query closes
//
// positionGroupEnd is the only state of a position that has it.
type positionState uint8

const (
	// positionUnrequested has bounds that remain to be read.
	positionUnrequested positionState = iota
	// positionRequested is part of a page that is in flight.
	positionRequested
	// positionReady has a reply that nothing has taken yet.
	positionReady
	// positionDone has no entries left, other than those in its backlog or in a cursor.
	positionDone
	// positionGroupEnd stands for a group-end event and has no bounds.
	positionGroupEnd
)

// position is one point or span at its index in the output order (I12). Its entries are those of backlog,
// and then those within its bounds. Until a cursor takes a reply, it can be discarded and requested again.
type position struct {
	start []byte
	// end is nil for a point.
	end []byte
	// data and resumeKey belong to page.
	data, resumeKey []byte
	page            *page
	backlog         *partialReply
	rowIndex        int32
	// neededBytes is the size of an entry that did not fit in an earlier reply.
	neededBytes int32
	// pageCount is the number of replies that made progress, and stallCount the number since then that did not.
	pageCount, stallCount uint8
	state                 positionState
	hasMore               bool
	// isStridePart marks a part of a long span that is expected to take one request of its own.
	isStridePart bool
	groupEnd     event
}

// partialReply is a reply that was set aside, so that its span could continue before it is the head (I26).
type partialReply struct {
	data []byte
	page *page
	// bound is where the reply began.
	bound []byte
	next  *partialReply
}

// needsOwnPage reports whether the position is a long span, which needs a byte cap of its own, or keeps
// being left out: only a page of one position is sure to make progress.
func (p *position) needsOwnPage() bool {
	return p.pageCount > 0 || p.isStridePart || p.stallCount == maxStallCount
}

func (p *position) hasUnreadKeys() bool {
	return p.state <= positionRequested || p.state == positionReady && p.hasMore
}

// countHeldEntries returns the entries of the replies that nothing has taken yet.
func (p *position) countHeldEntries() int {
	if p.end == nil && p.state == positionReady {
		return 1
	}
	entryCount := countEntries(p.data)
	for reply := p.backlog; reply != nil; reply = reply.next {
		entryCount += countEntries(reply.data)
	}
	return entryCount
}

// getResumeBound returns the bound of span that moves as the span is read.
func (f *fetcher) getResumeBound(span *position) *[]byte {
	if f.step.Reverse {
		return &span.end
	}
	return &span.start
}

// settle applies the result of a requested position.
func (f *fetcher) settle(member *position, result *kv.Result) {
	isPoint := member.end == nil
	switch {
	case result.Status == kv.Complete && len(result.Data) == 0 && (!isPoint || !result.Found || result.Filtered):
		f.detach(member, positionDone)
	case result.Status == kv.Complete:
		member.state, member.hasMore = positionReady, false
		member.data = result.Data
	case len(result.Data) > 0 || !isPoint && len(result.ResumeKey) > 0 && !bytes.Equal(result.ResumeKey, *f.getResumeBound(member)):
		member.state, member.hasMore = positionReady, true
		member.data, member.resumeKey = result.Data, result.ResumeKey
		member.neededBytes = int32(result.NeededBytes)
	default:
		member.neededBytes = max(member.neededBytes, int32(result.NeededBytes))
		// Only the first position of a page can be the one that the query waits for.
		if member.stallCount == 0 || member == member.page.positions[0] {
			member.stallCount = min(member.stallCount+1, maxStallCount)
		}
		f.detach(member, positionUnrequested)
	}
}

// takeReply passes the page of a ready position to the caller, and narrows the position to what the reply
// left out. resumeKey is a copy of the reply's.
func (f *fetcher) takeReply(ready *position, resumeKey []byte) {
	ready.state = positionDone
	if ready.hasMore {
		*f.getResumeBound(ready) = resumeKey
		ready.state = positionUnrequested
		ready.pageCount, ready.stallCount = min(ready.pageCount+1, maxPageCount), 0
	}
	ready.page, ready.data, ready.resumeKey = nil, nil, nil
}

// moveReplyToBacklog lets a span with a partial reply be requested again.
func (f *fetcher) moveReplyToBacklog(span *position) {
	reply := partialReply{data: span.data, page: span.page, bound: *f.getResumeBound(span)}
	f.takeReply(span, bytes.Clone(span.resumeKey))
	if len(reply.data) == 0 {
		f.releasePage(reply.page)
		return
	}
	last := &span.backlog
	for *last != nil {
		last = &(*last).next
	}
	*last = new(reply)
}

// detach drops the latest reply of a position, whether it has arrived or not, and sets its state.
func (f *fetcher) detach(member *position, state positionState) {
	if member.page != nil {
		f.releasePage(member.page)
		member.page, member.data, member.resumeKey = nil, nil, nil
	}
	member.state = state
}

// discardReplies drops all replies of a position, which is then requested again.
func (f *fetcher) discardReplies(member *position) {
	if member.backlog != nil {
		*f.getResumeBound(member) = member.backlog.bound
	} else if member.page == nil {
		return
	}
	for ; member.backlog != nil; member.backlog = member.backlog.next {
		f.releasePage(member.backlog.page)
	}
	f.detach(member, positionUnrequested)
}

// skip ends a position whose entries are not needed.
func (f *fetcher) skip(member *position) {
	f.discardReplies(member)
	member.state = positionDone
}
