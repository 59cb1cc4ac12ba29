package transaction

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const roundDuration = 1200 * time.Microsecond

// roundCounter counts the writes of one phase that are sent at one instant as a round.
type roundCounter struct {
	*writeDispatcher
	mutex         sync.Mutex
	lastSendTimes [phaseCount]time.Time
	roundCount    int
}

// write returns how long the dispatcher has held the write.
func (c *roundCounter) write(phase writePhase) time.Duration {
	start, isSent := time.Now(), make(chan struct{})
	c.beginWrite(phase, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if !c.lastSendTimes[phase].Equal(time.Now()) {
			c.roundCount++
		}
		c.lastSendTimes[phase] = time.Now()
		close(isSent)
	})
	<-isSent
	delay := time.Since(start)
	time.Sleep(roundDuration)
	c.endWrite(phase)
	return delay
}

var checkoutPhases = []writePhase{phasePrepare, phasePrepare, phaseCommit}

func TestLoneSessionIsNeverHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &roundCounter{writeDispatcher: newWriteDispatcher(0)}
		for index := range 30 {
			require.Zero(t, c.write(checkoutPhases[index%len(checkoutPhases)]))
			time.Sleep(time.Duration(index) * 200 * time.Microsecond)
		}
	})
}

func TestConcurrentTransactionsConvergeOnOneRoundPerPhase(t *testing.T) {
	const sessionCount, transactionCount = 8, 200
	synctest.Test(t, func(t *testing.T) {
		c := &roundCounter{writeDispatcher: newWriteDispatcher(0)}
		var sessions sync.WaitGroup
		for seed := range uint64(sessionCount) {
			sessions.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				time.Sleep(time.Duration(random.Int64N(int64(maxWriteDelay))))
				for range transactionCount {
					for _, phase := range checkoutPhases {
						c.write(phase)
						time.Sleep(time.Duration(1+random.IntN(500)) * time.Microsecond)
					}
				}
			})
		}
		sessions.Wait()
		require.Less(t, c.roundCount, transactionCount*len(checkoutPhases)*5/4)
	})
}

func TestUnansweredPrepareHoldsOthersForAtMostMaxWriteDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for fixedInterval, maxDelay := range map[time.Duration]time.Duration{0: maxWriteDelay, -1: 0} {
			c := &roundCounter{writeDispatcher: newWriteDispatcher(fixedInterval)}
			c.beginWrite(phasePrepare, func() {})
			for _, phase := range checkoutPhases {
				require.LessOrEqual(t, c.write(phase), maxDelay)
			}
		}
	})
}

func TestSessionThatDoesNotReturnHoldsOthersForReturnTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &roundCounter{writeDispatcher: newWriteDispatcher(0)}
		for range 2 {
			c.beginWrite(phaseCommit, func() {})
		}
		time.Sleep(maxWriteDelay + time.Microsecond)
		for range 2 {
			c.endWrite(phaseCommit)
		}
		require.Equal(t, returnTimeout, c.write(phasePrepare))
		require.Zero(t, c.write(phaseCommit))
	})
}
