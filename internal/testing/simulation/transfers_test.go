package simulation

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/testing/kvtest"
)

const accountCount = 24

var seedCount = flag.Uint64("seeds", 2, "number of simulated clusters")

// account is a balance, and the number of transfers that have changed it.
type account struct{ balance, version int64 }

// bank checks snapshots by the sum of the balances, and freshness and lost updates by the versions.
type bank struct {
	keys [][]byte
	// acknowledgedCounts counts the acknowledged transfers of each account.
	acknowledgedCounts [accountCount]atomic.Int64
}

// readAccounts begins a snapshot, and checks what it shows.
func (b *bank) readAccounts(ctx context.Context, reader *kv.Reader) (accounts [accountCount]account, err error) {
	var minVersions [accountCount]int64
	for index := range minVersions {
		minVersions[index] = b.acknowledgedCounts[index].Load()
	}
	values, err := kvtest.ReadTentatively(ctx, reader, b.keys, accountCount/2)
	if err != nil {
		return accounts, err
	}
	var total int64
	for index, value := range values {
		_, _ = fmt.Sscan(value, &accounts[index].balance, &accounts[index].version)
		total += accounts[index].balance
		if accounts[index].version < minVersions[index] {
			return accounts, fmt.Errorf("account %d has version %d after %d acknowledged transfers", index, accounts[index].version, minVersions[index])
		}
	}
	if total != 0 {
		return accounts, fmt.Errorf("the accounts %v do not sum to 0", accounts)
	}
	return accounts, nil
}

func (b *bank) transfer(ctx context.Context, client *kv.Client, reader *kv.Reader, random *rand.Rand) error {
	accounts, err := b.readAccounts(ctx, reader)
	if err != nil {
		return err
	}
	chosen, writes := random.Perm(accountCount)[:2], client.BeginTransaction(reader)
	for position, index := range chosen {
		writes.Put(b.keys[index], fmt.Append(nil, accounts[index].balance+int64(2*position-1), accounts[index].version+1))
	}
	if err := writes.Commit(ctx); err != nil {
		return err
	}
	for _, index := range chosen {
		b.acknowledgedCounts[index].Add(1)
	}
	return nil
}

func (b *bank) runSession(t *testing.T, client *kv.Client, random *rand.Rand, isStopped *atomic.Bool) {
	for reader := client.NewReader(); !isStopped.Load() && !t.Failed(); time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond) {
		var err error
		if random.IntN(6) == 0 {
			err = b.transfer(t.Context(), client, reader, random)
		} else {
			_, err = b.readAccounts(t.Context(), reader)
		}
		reader.End()
		if !sqlerror.HasCode(err, pgerrcode.SerializationFailure) && !sqlerror.HasCode(err, pgerrcode.DeadlockDetected) {
			assert.NoError(t, err)
		}
	}
}

func simulateTransfers(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	c, b := startCluster(t, random, 6), &bank{}
	index := kvtest.CreateIndex(t, c.clients[0], 4, 8, 12, 16, 20)
	for number := range accountCount {
		b.keys = append(b.keys, index.MakeKey(number))
	}
	var isStopped atomic.Bool
	var sessions sync.WaitGroup
	for number := range uint64(6) {
		sessions.Go(func() {
			b.runSession(t, c.clients[number%clientCount], rand.New(rand.NewPCG(seed, 1+number)), &isStopped)
		})
	}
	for range 12 {
		time.Sleep(500 * time.Millisecond)
		c.injectFault(t, random, fmt.Sprint("table", index))
	}
	isStopped.Store(true)
	sessions.Wait()
	reader := c.clients[0].NewReader()
	defer reader.End()
	_, err := b.readAccounts(t.Context(), reader)
	require.NoError(t, err)
}

func TestTransfersStayConsistentAndFresh(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) { simulateTransfers(t, seed) })
		})
	}
	for _, name := range []string{"commits", "conflicts", "cache_hits", "tentative_restarts", "read_hedges", "read_retries", "read_cancellations"} {
		require.Positive(t, getCounter(t, "ordex_kv_"+name+"_total"), "the simulation has not reached any %s", name)
	}
}
