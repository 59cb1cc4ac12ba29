package dispatch

import "ordex.invalid/ordex.git/internal/base/monotonic"

// pendingRequest is a request that was sent and not yet answered, failed or cancelled.
type pendingRequest struct {
	handle    ReplyHandle
	sendTime  monotonic.Instant
	isPending bool
	// timeoutCount is the number of EventTimedOut that were delivered.
	timeoutCount int32
}

// isProbe reports whether the monitor sent the request.
func (r *pendingRequest) isProbe() bool { return r.handle.inbox == nil }

// pendingRing holds the requests of a connection from the oldest pending one on. Their IDs are consecutive.
type pendingRing struct {
	// slots holds the IDs in [firstID, nextID). Its length is a power of two.
	slots           []pendingRequest
	firstID, nextID uint64
}

func (p *pendingRing) get(id uint64) *pendingRequest { return &p.slots[id&uint64(len(p.slots)-1)] }

func (p *pendingRing) getLength() int { return int(p.nextID - p.firstID) }

func (p *pendingRing) add(added pendingRequest) {
	if p.getLength() == len(p.slots) {
		larger := make([]pendingRequest, max(2*len(p.slots), 8))
		for id := p.firstID; id < p.nextID; id++ {
			larger[id&uint64(len(larger)-1)] = *p.get(id)
		}
		p.slots = larger
	}
	*p.get(p.nextID) = added
	p.nextID++
}

// take removes a request. It returns the zero value if none with that ID is pending.
func (p *pendingRing) take(id uint64) (taken pendingRequest) {
	if id < p.firstID || id >= p.nextID {
		return taken
	}
	taken, *p.get(id) = *p.get(id), pendingRequest{}
	for p.firstID < p.nextID && !p.get(p.firstID).isPending {
		p.firstID++
	}
	return taken
}
