package objectlock

import "ordex.invalid/ordex.git/internal/api/metapb"

// yield turns the holder's yielding locks into queued requests, at their old positions. They still stop new weak locks, but meta moves
// the requests for which the holder waits ahead of them.
func (a *acquisition) yield() error {
	a.hasYielded = true
	for _, lock := range a.holder.yielding {
		if _, err := a.owner.ChangeObjectLock(a.ctx, a.holder.processID, lock.WithState(metapb.LockQueued)); err != nil {
			return err
		}
	}
	return nil
}

// endYield follows a wait that has ended with err. It has the yielding locks granted again, or releases them after an error:
// meta finds no deadlock through a queued request whose owner does not wait.
func (a *acquisition) endYield(err error) error {
	var numbers []uint64
	for _, lock := range a.holder.yielding {
		numbers = append(numbers, lock.Number)
		if err == nil {
			renewal := *a
			renewal.Mode, renewal.lock = lock.Mode, lock
			err = renewal.drainAndGrant(0)
		}
	}
	if err != nil {
		a.holder.yielding = nil
		a.owner.ReleaseObjectLocks(numbers)
	}
	return err
}
