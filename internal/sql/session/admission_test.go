package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateLoad offers one query per millisecond from start to end, and returns the number of refusals.
// The queries for which isStuck is true never finish, and the others take serviceTime.
func simulateLoad(a *admission, start, end, serviceTime time.Duration, isStuck func(index int) bool) (refusedCount int) {
	tickets := map[time.Duration]int64{}
	for now := start; now < end+serviceTime; now += time.Millisecond {
		if ticket, isDue := tickets[now]; isDue {
			a.leave(ticket, now, serviceTime)
		}
		if now >= end {
			continue
		}
		if ticket, err := a.enter(now); err != nil {
			refusedCount++
		} else if isStuck == nil || !isStuck(int(now/time.Millisecond)) {
			tickets[now+serviceTime] = ticket
		}
	}
	return refusedCount
}

func TestAdmission(t *testing.T) {
	const limit, slow, fast = 40, 80 * time.Millisecond, 5 * time.Millisecond
	a := &admission{limit: limit}
	require.Zero(t, simulateLoad(a, 0, 4*admissionWindow, slow, nil), "a burst is queued")
	require.InDelta(t, 7750, simulateLoad(a, time.Second, 11*time.Second, slow, nil), 200, "a lasting overload is held at a third of the limit")
	justAboveEnforced := (limit/enforcedLimitDivisor + 2) * time.Millisecond
	require.Positive(t, simulateLoad(a, 11*time.Second, 12*time.Second, justAboveEnforced, nil))
	require.Zero(t, simulateLoad(a, 12*time.Second, 13*time.Second, justAboveEnforced, nil), "few refusals do not prolong the overload")
	require.Zero(t, simulateLoad(a, 14*time.Second, 24*time.Second, fast, func(index int) bool { return index%2 == 0 }), "stuck queries do not count")
	require.Zero(t, simulateLoad(&admission{}, 0, 10*time.Second, slow, nil), "there is no limit")
}
