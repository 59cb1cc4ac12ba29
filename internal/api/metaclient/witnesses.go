package metaclient

import (
	"math/rand/v2"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
)

const (
	// maxWitnessFailures is the number of failed attempts in a row after which the leader is asked to
	// confirm itself for witnessBackoff, since this gateway may be unable to reach enough followers.
	maxWitnessFailures = 3
	witnessBackoff     = 10 * time.Second
)

// witnessSet confirms the leader's snapshots (I1). ReadIndex at the leader takes two round trips
// and wakes every member. Asking the leader and just enough followers in parallel takes one, and is
// the same proof. The set keeps its followers until one fails, so a dead one costs a single delay.
type witnessSet struct {
	// candidates lists the members, those that failed last at the end.
	candidates []string
	// asked has the witnesses of the current attempt, and answers their claims; term 0 is no claim.
	asked   []string
	answers []feed.Claim
	// pendingCount counts the witnesses of the current attempt that have not answered or failed.
	pendingCount int
	// leaderClaim is from the last reply of a leader.
	leaderClaim  feed.Claim
	failureCount int
	backoffUntil time.Time
}

// begin starts an attempt, and chooses its witnesses. Without any, the leader confirms itself.
func (p *witnessSet) begin(leaders *leaderTracker, target *leader, isFirstAttempt bool) {
	p.asked, p.pendingCount = p.asked[:0], 0
	if p.failureCount >= maxWitnessFailures && time.Now().After(p.backoffUntil) {
		p.failureCount, p.candidates = 0, nil
	}
	if !isFirstAttempt || p.leaderClaim.Term == 0 || p.failureCount >= maxWitnessFailures {
		return
	}
	if p.candidates == nil {
		// The shuffle spreads the gateways over the followers.
		p.candidates = leaders.listMembers()
		rand.Shuffle(len(p.candidates), func(i, j int) { p.candidates[i], p.candidates[j] = p.candidates[j], p.candidates[i] })
	}
	neededCount := p.leaderClaim.CountWitnessesNeeded()
	for _, address := range p.candidates {
		if address != target.address && len(p.asked) < neededCount {
			p.asked = append(p.asked, address)
		}
	}
	if len(p.asked) < neededCount {
		p.asked = p.asked[:0]
	}
	p.pendingCount = len(p.asked)
	p.answers = slices.Grow(p.answers[:0], len(p.asked))[:len(p.asked)]
	for i := range p.answers {
		p.answers[i].Term = 0
	}
}

// record stores the reply of asked[position].
func (p *witnessSet) record(position int, reply []byte, err error) {
	p.pendingCount--
	if err == nil {
		_, err = p.answers[position].Decode(reply)
	}
	if err != nil {
		p.answers[position].Term = 0
	}
}

// isConfirmed reports whether the leader's reply to the current attempt may be used.
func (p *witnessSet) isConfirmed() bool {
	return len(p.asked) == 0 || p.leaderClaim.IsConfirmedBy(p.answers)
}

func (p *witnessSet) recordSuccess() {
	if len(p.asked) > 0 {
		p.failureCount = 0
	}
}

// recordFailure moves the witnesses that did not support the leader to the end of the candidates.
func (p *witnessSet) recordFailure() {
	for i, address := range p.asked {
		if !p.leaderClaim.IsSupportedBy(p.answers[i]) {
			p.candidates = append(slices.DeleteFunc(p.candidates, func(candidate string) bool { return candidate == address }), address)
		}
	}
	p.failureCount++
	p.backoffUntil = time.Now().Add(witnessBackoff)
}
