// Package session runs the statements of one client: transactions, prepared statements, portals and
// settings. It knows no sockets; results go to a Client.
//
// A Session is driven by one goroutine, which also runs its queries. Only Cancel and the activity
// listing reach it from others. Executing a prepared query creates no goroutine, timer or context.
//
// A transaction takes one snapshot, at its first statement that needs one, and every statement is
// planned with that snapshot's catalog (I1, I2). Statements outside BEGIN form an implicit transaction
// that lasts until Sync, or until the end of a query string. A transaction's first statement is
// retried after a write conflict, since the client has seen nothing of its snapshot.
//
// Any error fails the transaction: the caller passes it to FailTransaction.
package session

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/spill"
	"ordex.invalid/ordex.git/internal/gateway/sql/activity"
	"ordex.invalid/ordex.git/internal/gateway/sql/admission"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/jobs"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
	"ordex.invalid/ordex.git/internal/gateway/sql/plancache"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/publisher"
	"ordex.invalid/ordex.git/internal/gateway/sql/sequence"
	"ordex.invalid/ordex.git/internal/gateway/sql/statistics"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

const (
	// MaxOutputBytes is the most output that a Client buffers before it blocks.
	MaxOutputBytes = 32 << 10
	// NoRowCount is the row count of a command whose tag has none.
	NoRowCount = -1
)

// Client receives the results of a session. Its methods run on the session's goroutine unless they
// say otherwise. The errors that they return are passed back unchanged.
type Client interface {
	exec.WaitObserver
	activity.Connection
	publisher.Connection
	// IsSyncNext reports whether the next message that can affect the transaction is a Sync. If mayWait is
	// set, it waits for that message unless the client has asked for output.
	IsSyncNext(mayWait bool) bool
	// HasQueuedRequest reports whether that message has arrived, and is not a Sync.
	HasQueuedRequest() bool
	// BeginRows precedes the rows of one execution. formats is interpreted by GetFormat.
	BeginRows(columns []planner.ResultColumn, formats []types.Format, environment *types.Environment)
	// SendRow buffers the first len(columns) values of row. If isFull is set, Flush must follow.
	// isReserved reports that ReserveOutput has covered the row, which then cannot be refused.
	SendRow(row []types.Datum, isReserved bool) (isFull bool, err error)
	// ReserveOutput pays, until the current message is answered, for an output buffer of byteCount bytes.
	ReserveOutput(byteCount int) error
	// TryFlush sends the byteCount buffered bytes as far as it can without blocking, unless they exceed maxBytes.
	TryFlush(maxBytes int) (byteCount int, isSent bool)
	// Flush blocks while the client does not read.
	Flush() error
	// SendCompletion ends a statement. command is empty for an empty statement.
	SendCompletion(command string, rowCount int64) error
	// SendSuspension ends an execution that reached its row limit.
	SendSuspension()
	SendNotice(severity string, notice *sqlerror.Error)
	// SendSetting reports the new value of a setting that drivers track.
	SendSetting(name, value string)

	// BeginCopyIn asks the client for COPY data, and returns it as a stream.
	BeginCopyIn(format types.Format, columnCount int) (io.Reader, error)
	BeginCopyOut(format types.Format, columnCount int)
	EndCopyOut()
}

// GetFormat returns the format of value index under the protocol's rule: no formats mean text, and a
// single one applies to all values.
func GetFormat(formats []types.Format, index int) types.Format {
	switch len(formats) {
	case 0:
		return types.TextFormat
	case 1:
		return formats[0]
	}
	return formats[index]
}

// Config holds the settings of an Engine.
type Config struct {
	// PoolBytes is the memory that all queries, transactions and COPY streams share (P4).
	PoolBytes      int64
	PlanCacheBytes int
	// TempDirectory receives the rows that exceed the budget of a statement.
	TempDirectory *spill.Directory
	// MaxActiveQueryCount and CoreCount are for admission.Config.
	MaxActiveQueryCount, CoreCount int
	// SlowQueryThreshold is the duration above which a statement is logged. Zero or less logs none.
	SlowQueryThreshold time.Duration
}

// Engine holds what the sessions of a gateway share.
type Engine struct {
	config    Config
	services  transaction.Services
	pool      *exec.MemoryPool
	workers   *exec.WorkerPool
	plans     *plancache.Cache[*compiledPlan]
	sequences *sequence.Cache
	jobs      *jobs.Manager
	admission *admission.Controller
	registry  *activity.Registry
}

// compiledPlan is what the plan cache keeps beside a planned statement.
type compiledPlan struct {
	// id tells plans apart without keeping them in memory.
	id      uint64
	program *exec.Program
	// target is the table of an INSERT, UPDATE or DELETE, and otherwise nil.
	target           *mutation.Table
	singleRowKind    storepb.WriteKind
	waitsOnlyForRows bool
	// isRepeatableUpdate is kv.Statement.IsUpdateWithoutResult.
	isRepeatableUpdate bool
	// parts is parallel to the Parts of the statement, with nil for the statement itself.
	parts []*compiledPlan
	// counters is set by the first execution.
	counters atomic.Pointer[activity.StatementCounters]
}

type cachedPlan = plancache.Plan[*compiledPlan]

var lastPlanID atomic.Uint64

func compilePlan(statement *planner.Statement) (compiled *compiledPlan, err error) {
	compiled = &compiledPlan{id: lastPlanID.Add(1), singleRowKind: findSingleRowKind(statement)}
	compiled.waitsOnlyForRows = statement.Parts == nil && len(statement.Locks) > 0 && !plan.ContainsExpression(statement.Plan.Steps, expr.IsVolatile)
	compiled.program, err = exec.Compile(statement.Plan)
	if err == nil && statement.Mutation != nil {
		compiled.target, err = mutation.Compile(statement.Mutation.Table)
	}
	compiled.isRepeatableUpdate = statement.Kind == planner.Update && compiled.singleRowKind != 0 && len(statement.Columns) == 0 && !plan.HasSessionEffect(statement.Plan.Steps)
	compiled.parts = make([]*compiledPlan, len(statement.Parts))
	for index, part := range statement.Parts {
		if err == nil && part.Statement != statement {
			compiled.parts[index], err = compilePlan(part.Statement)
		}
	}
	return compiled, err
}

// NewEngine returns an engine that reads and writes through client.
func NewEngine(client *kv.Client, config Config) *Engine {
	pool, estimates := exec.NewMemoryPool(config.PoolBytes), statistics.NewCache()
	schemas := ddl.NewManager(client, pool)
	return &Engine{
		config: config, pool: pool, workers: exec.NewWorkerPool(config.CoreCount), plans: plancache.New(config.PlanCacheBytes, estimates, compilePlan),
		services:  transaction.Services{Client: client, Pool: pool, Schemas: schemas, Estimates: estimates},
		sequences: sequence.NewCache(client, schemas.DecodeCatalog),
		jobs:      jobs.NewManager(client, pool, schemas),
		admission: admission.NewController(admission.Config{
			MaxActiveCount: config.MaxActiveQueryCount, CoreCount: config.CoreCount,
			MemoryWaits: pool.GetShortStatementWaits(), StoreWaits: client.GetStoreWaits(), CommitWaits: client.GetCommitWaits(),
		}),
		registry: activity.NewRegistry(client),
	}
}

// GetRegistry returns the open sessions.
func (e *Engine) GetRegistry() *activity.Registry { return e.registry }

// GetMemoryPool returns the pool in which a Client reserves large messages.
func (e *Engine) GetMemoryPool() *exec.MemoryPool { return e.pool }

// RunCleanup removes what the jobs and schema changes of dead gateways left, until ctx ends.
func (e *Engine) RunCleanup(ctx context.Context) { e.jobs.RunCleanup(ctx) }

// RunArchiving runs the continuous backups that no other gateway runs, until ctx ends.
func (e *Engine) RunArchiving(ctx context.Context) { e.jobs.RunArchiving(ctx) }

// RunSampling keeps the planner's estimates current, until ctx ends.
func (e *Engine) RunSampling(ctx context.Context) {
	e.services.Estimates.Run(ctx, e.services.Client, e.pool, e.services.Schemas.LoadCatalog)
}

// RunMigration stores the definitions of earlier releases in the current form, until ctx ends.
func (e *Engine) RunMigration(ctx context.Context) { e.jobs.RunMigration(ctx) }
