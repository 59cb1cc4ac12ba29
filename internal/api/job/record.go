package job

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// UnavailableTimeout is how long a job waits for meta, a store or a group. It covers a restart.
const UnavailableTimeout = 30 * time.Second

// The states of a job.
const (
	StateSampling  = metapb.JobState_JOB_STATE_SAMPLING
	StatePlanning  = metapb.JobState_JOB_STATE_PLANNING
	StateLoading   = metapb.JobState_JOB_STATE_LOADING
	StateBuilding  = metapb.JobState_JOB_STATE_BUILDING
	StateSucceeded = metapb.JobState_JOB_STATE_SUCCEEDED
	StateFailed    = metapb.JobState_JOB_STATE_FAILED
)

// The kinds of items.
const (
	ItemDefinition = metapb.JobItemKind_JOB_ITEM_KIND_DEFINITION
	ItemShard      = metapb.JobItemKind_JOB_ITEM_KIND_SHARD
	ItemSample     = metapb.JobItemKind_JOB_ITEM_KIND_SAMPLE
	ItemPlan       = metapb.JobItemKind_JOB_ITEM_KIND_PLAN
	ItemPart       = metapb.JobItemKind_JOB_ITEM_KIND_PART
	ItemSeal       = metapb.JobItemKind_JOB_ITEM_KIND_SEAL
	ItemStep       = metapb.JobItemKind_JOB_ITEM_KIND_STEP
	itemLostStore  = metapb.JobItemKind_JOB_ITEM_KIND_LOST_STORE
)

// Record refers to a job in meta. Once the job has failed, its methods return that failure.
type Record struct {
	Meta *metaclient.Client
	ID   uint64
	// Round is the round in which an update expects its state.
	Round uint32
}

// Begin creates a job, or returns the open one with the same key.
func Begin(ctx context.Context, meta *metaclient.Client, job *metapb.Job, items ...*metapb.JobItem) (Record, error) {
	reply, err := callMeta(ctx, meta.BeginJob, &metapb.BeginJobRequest{Job: job, Items: items})
	return Record{Meta: meta, ID: reply.GetJob().GetId()}, err
}

// Get returns the job without items.
func (r Record) Get(ctx context.Context) (*metapb.JobReply, error) {
	return callMeta(ctx, r.Meta.GetJob, &metapb.GetJobRequest{JobId: r.ID})
}

// GetItems returns the job with its items of one kind from firstNumber up to lastNumber.
func (r Record) GetItems(ctx context.Context, kind metapb.JobItemKind, firstNumber, lastNumber uint64) (*metapb.JobReply, error) {
	return callMeta(ctx, r.Meta.GetJob, &metapb.GetJobRequest{JobId: r.ID, ItemKind: kind, FirstNumber: firstNumber, LastNumber: lastNumber})
}

// ListItems returns the items of one kind.
func (r Record) ListItems(ctx context.Context, kind metapb.JobItemKind) ([]*metapb.JobItem, error) {
	reply, err := r.GetItems(ctx, kind, 0, math.MaxUint64)
	return reply.GetItems(), err
}

// CountItems returns the number of items of one kind from firstNumber up to lastNumber.
func (r Record) CountItems(ctx context.Context, kind metapb.JobItemKind, firstNumber, lastNumber uint64) (int, error) {
	request := &metapb.GetJobRequest{JobId: r.ID, ItemKind: kind, FirstNumber: firstNumber, LastNumber: lastNumber, OmitsValues: true}
	reply, err := callMeta(ctx, r.Meta.GetJob, request)
	return len(reply.GetItems()), err
}

// ReadItem decodes an item that must exist into value.
func (r Record) ReadItem(ctx context.Context, kind metapb.JobItemKind, number uint64, value proto.Message) error {
	reply, err := r.GetItems(ctx, kind, number, number)
	if err != nil {
		return err
	}
	if len(reply.Items) == 0 {
		return NewStateError(reply.Job)
	}
	return proto.Unmarshal(reply.Items[0].Value, value)
}

// Update sends request. The reply says whether meta applied it.
func (r Record) Update(ctx context.Context, request *metapb.UpdateJobRequest) (*metapb.JobReply, error) {
	request.JobId, request.ExpectedRound = r.ID, r.Round
	return callMeta(ctx, r.Meta.UpdateJob, request)
}

// Fail ends the job with cause unless it has ended, also if ctx has, and returns cause. If meta is
// unavailable, the job is left to its timeout.
func (r Record) Fail(ctx context.Context, cause error) error {
	const timeout = 5 * time.Second
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	_, _ = r.Update(ctx, newFailure(cause))
	return cause
}

// Cancel ends the job. It returns an error if the job has succeeded.
func (r Record) Cancel(ctx context.Context) error {
	reply, err := r.Update(ctx, newFailure(sqlerror.Newf(pgerrcode.QueryCanceled, "job %d was canceled", r.ID)))
	switch reply.GetJob().GetState() {
	case StateFailed:
		return nil
	case StateSucceeded:
		return NewStateError(reply.Job)
	}
	return err
}

// newFailure returns the update that ends a job with cause.
func newFailure(cause error) *metapb.UpdateJobRequest {
	fields := sqlerror.Convert(cause)
	clean := func(text string) string { return strings.ToValidUTF8(text, "?") }
	return &metapb.UpdateJobRequest{State: StateFailed, Failure: &metapb.JobFailure{
		Code: fields.Code, Message: clean(fields.Message), Detail: clean(fields.Detail), Hint: clean(fields.Hint), Where: clean(fields.Where),
	}}
}

func callMeta[Request any](ctx context.Context, call func(context.Context, Request) (*metapb.JobReply, error), request Request) (*metapb.JobReply, error) {
	callContext, cancel := context.WithTimeout(ctx, UnavailableTimeout)
	defer cancel()
	reply, err := call(callContext, request)
	switch {
	case err != nil && ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case errors.Is(err, context.DeadlineExceeded):
		return nil, sqlerror.New(pgerrcode.SystemError, "meta is unavailable: "+err.Error())
	case err != nil:
		return nil, fmt.Errorf("bulk job: %w", err)
	case reply.Job == nil:
		return reply, sqlerror.New(pgerrcode.UndefinedObject, "the job does not exist")
	case reply.Job.State == StateFailed:
		failure := reply.Job.Failure
		return reply, &sqlerror.Error{
			Code: failure.GetCode(), Message: failure.GetMessage(), Detail: failure.GetDetail(), Hint: failure.GetHint(), Where: failure.GetWhere(),
		}
	}
	return reply, nil
}

// NewStateError returns the error for a request that does not suit the state of job.
func NewStateError(job *metapb.Job) error {
	return sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState, "job %d does not accept the request in state %s", job.Id, job.GetStateName())
}

// NewItem returns an item that holds value, whose strings are valid UTF-8.
func NewItem(kind metapb.JobItemKind, number uint64, value proto.Message) *metapb.JobItem {
	encoded, _ := proto.Marshal(value)
	return &metapb.JobItem{Kind: kind, Number: number, Value: encoded}
}

// ReadItems returns the items of one kind, and their decoded values.
func ReadItems[Value any, Pointer interface {
	*Value
	proto.Message
}](ctx context.Context, r Record, kind metapb.JobItemKind) ([]Pointer, []*metapb.JobItem, error) {
	items, err := r.ListItems(ctx, kind)
	values := make([]Pointer, len(items))
	for i, item := range items {
		values[i] = new(Value)
		err = errors.Join(err, proto.Unmarshal(item.Value, values[i]))
	}
	return values, items, err
}
