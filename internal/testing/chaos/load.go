package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/testing/chaos/history"
)

// A client abandons its connection after these timeouts, which makes a commit's outcome unknown.
const (
	shortTimeout = 8 * time.Second
	longTimeout  = 30 * time.Second
)

var (
	pageAction        = action{name: "page", run: (*client).readPage, timeout: shortTimeout}
	mergeAction       = action{name: "span_merge", run: (*client).readMergedStreams, timeout: shortTimeout}
	versionsAction    = action{name: "versions", run: (*client).readVersions, timeout: shortTimeout}
	transactionAction = action{name: "read_transaction", run: (*client).readInTransaction, timeout: longTimeout}
	scanAction        = action{name: "scan", run: (*client).scanItems, timeout: longTimeout}
	exportAction      = action{name: "export", run: (*client).exportItems, timeout: longTimeout}
	competeAction     = action{name: "competing_plans", run: (*client).readWithCompetingPlans, timeout: longTimeout}
	sortAction        = action{name: "oversized_sort", run: (*client).sortBeyondBudget, timeout: longTimeout, expectedSQLStates: []string{pgerrcode.ConfigurationLimitExceeded}}
	readBatchAction   = action{name: "read_batch", run: (*client).readBatch, timeout: longTimeout}
	probeBatchAction  = action{name: "probe_batch", run: (*client).probeBatch, timeout: shortTimeout}
	readFeedsAction   = action{name: "read_feeds", run: (*client).readFeeds, timeout: shortTimeout}
	readClaimsAction  = action{name: "read_claims", run: (*client).readClaims, timeout: longTimeout}

	advanceAction      = action{name: "advance", run: (*client).advanceStreams, timeout: shortTimeout}
	advanceFeedsAction = action{name: "advance_feeds", run: (*client).advanceFeeds, timeout: shortTimeout}
	incrementAction    = action{name: "increment", run: (*client).incrementCounter, timeout: shortTimeout}
	claimAction        = action{name: "claim", run: (*client).claimName, timeout: shortTimeout, expectedSQLStates: []string{pgerrcode.UniqueViolation}}
	addColumnAction    = action{name: "add_column", run: (*client).addColumn, timeout: longTimeout}
	replaceBatchAction = action{name: "replace_batch", run: (*client).replaceBatch, timeout: longTimeout}
	// A DROP INDEX of an earlier, abandoned attempt may remove the index during its build.
	indexAction = action{name: "rebuild_index", run: (*client).rebuildIndex, timeout: longTimeout, expectedSQLStates: []string{pgerrcode.UndefinedObject}}
)

// clientKind is clients that repeat random actions with a random delay between them.
type clientKind struct {
	name     string
	actions  []action
	maxDelay time.Duration
	// countPerGateway is zero for a single client.
	countPerGateway int
}

var clientKinds = []clientKind{
	{"reader", []action{pageAction, pageAction, pageAction, pageAction, mergeAction, versionsAction, probeBatchAction}, 20 * time.Millisecond, 2},
	{"writer", []action{advanceAction}, 40 * time.Millisecond, 2},
	{"locking_writer", []action{advanceLockedAction}, 40 * time.Millisecond, 1},
	{"counter", []action{incrementAction, claimAction}, 40 * time.Millisecond, 1},
	{"locker", []action{incrementGuardedAction}, 40 * time.Millisecond, 1},
	{"referrer", []action{changeReferenceAction, changeReferenceAction, findOrphansAction}, 20 * time.Millisecond, 1},
	{"mirror", []action{changeAmountAction, changeAmountAction, compareMirrorAction}, 60 * time.Millisecond, 1},
	{"plan_changer", []action{competeAction}, 100 * time.Millisecond, 1},
	{"scanner", []action{scanAction, scanAction, scanAction, scanAction, scanAction, sortAction}, 400 * time.Millisecond, 1},
	{"auditor", []action{transactionAction, readBatchAction, readBatchAction}, 500 * time.Millisecond, 1},
	{"subscriber", []action{readFeedsAction}, 500 * time.Millisecond, 1},
	{"publisher", []action{advanceFeedsAction}, 10 * time.Millisecond, 0},
	{"exporter", []action{exportAction}, time.Second, 0},
	{"loader", []action{replaceBatchAction}, 4 * time.Second, 0},
	{"importer", []action{importAction}, 2 * time.Second, 0},
	{"archiver", []action{backupAction, restoreTimeAction}, 4 * time.Second, 0},
	{"cashier", []action{appendReceiptAction, appendReceiptAction, countReceiptsAction}, 80 * time.Millisecond, 1},
	{"rewriter", []action{rewriteTableAction}, 3 * time.Second, 0},
	{"column_migrator", []action{retypeAction, dropColumnAction, buildUniqueIndexAction}, 2 * time.Second, 0},
	{"migrator", []action{indexAction, indexAction, addColumnAction}, 8 * time.Second, 0},
}

// After the faults, all of these must succeed on every gateway: the writes, and then the reads.
var (
	finalWrites = []action{changeReferenceAction, advanceAction, advanceLockedAction, incrementAction, claimAction, advanceFeedsAction, replaceBatchAction, indexAction, importAction, backupAction, rewriteTableAction, appendReceiptAction,
		changeAmountAction, retypeAction, dropColumnAction, buildUniqueIndexAction}
	finalReads = []action{findOrphansAction, pageAction, mergeAction, transactionAction, readBatchAction, readFeedsAction, readClaimsAction, scanAction, exportAction, sortAction, competeAction, countReceiptsAction, compareMirrorAction}
)

// load holds what the clients of a run share.
type load struct {
	dsns    []string
	seed    uint64
	history *history.History
	isOrdex bool
	// backupDirectory is empty for an external cluster.
	backupDirectory string
	// archiveDirectory has a continuous backup during the load, unless it is empty.
	archiveDirectory string
	// hasFilledDisks is nil for an external cluster, whose disks may be full at any time.
	hasFilledDisks *atomic.Bool
	claimCount     atomic.Int64
	receiptCount   atomic.Int64
	// committedBatch is at most one behind the version of the bulk stream.
	committedBatch atomic.Int64
}

// newRandom returns a generator that depends only on the run's seed and a name.
func newRandom(seed uint64, name string) *rand.Rand {
	var key [32]byte
	copy(key[:], fmt.Sprintf("%x %s", seed, name))
	return rand.New(rand.NewChaCha8(key))
}

func (l *load) newClient(name string, gateway int) *client {
	return &client{load: l, name: name, gateway: gateway, random: newRandom(l.seed, name)}
}

// prepare creates the tables. The load also runs on PostgreSQL, which shows that its checks accept a correct server.
func (l *load) prepare(ctx context.Context) error {
	c := l.newClient("setup", 0)
	defer c.disconnect()
	if err := c.connect(ctx); err != nil {
		return err
	}
	_, err := c.execute(ctx, "SHOW ordex.query_memory_budget")
	l.isOrdex = err == nil
	return c.createSchema(ctx)
}

// run drives all clients until stop ends. Requests in flight then have until ctx ends.
func (l *load) run(ctx, stop context.Context) {
	var group sync.WaitGroup
	for kindIndex, kind := range clientKinds {
		// With one gateway there are as many clients as with two, so that they still conflict.
		for index := range max(1, kind.countPerGateway*max(2, len(l.dsns))) {
			c := l.newClient(fmt.Sprintf("%s-%d", kind.name, index), (kindIndex+index)%len(l.dsns))
			group.Go(func() {
				defer c.disconnect()
				for sleepRandomly(stop, c.random, kind.maxDelay) {
					if c.perform(ctx, kind.actions[c.random.IntN(len(kind.actions))]) != nil && c.connection == nil {
						_ = wait.Sleep(stop, 100*time.Millisecond)
					}
				}
			})
		}
	}
	group.Wait()
}

// demandProgress retries each final action until it succeeds, or fails when ctx ends.
func (l *load) demandProgress(ctx context.Context) error {
	for _, actions := range [][]action{finalWrites, finalReads} {
		for gateway := range l.dsns {
			c := l.newClient(fmt.Sprintf("final-%d", gateway), gateway)
			c.isFinal = true
			if err := c.performUntilSuccess(ctx, actions); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *client) performUntilSuccess(ctx context.Context, actions []action) error {
	defer c.disconnect()
	for _, a := range actions {
		err := waitUntil(ctx, history.Progress, func() error {
			if err := c.perform(ctx, a); err != nil {
				return fmt.Errorf("%s fails on gateway %d: %w", a.name, c.gateway, err)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
