package bulk

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// step is the attachment of some files of a job to one group. It is finished once meta requires its
// log position, since a re-formed group can lose it until then.
type step struct {
	node    *transport.Node
	record  job.Record
	number  uint64
	groupID uint32
}

func (s *Service) newStep(jobID, number uint64, groupID uint32) step {
	return step{s.Node, job.Record{Meta: s.Meta, ID: jobID}, number, groupID}
}

// getStatus returns a recent timestamp at which the job was open, unless the step is finished.
func (s step) getStatus(ctx context.Context) (timestamp uint64, isFinished bool, err error) {
	reply, err := s.record.GetItems(ctx, job.ItemStep, s.number, s.number)
	if err != nil {
		return 0, false, err
	}
	return reply.Timestamp, len(reply.Items) > 0 || !reply.Job.IsOpen(), nil
}

// finish attaches extents, whose files this store holds, and records the step.
func (s step) finish(ctx context.Context, extents []*storepb.Extent, sizeBytes int64) error {
	backoff := wait.NewBackoff(20*time.Millisecond, time.Second)
	var deadline time.Time
	for {
		timestamp, isFinished, err := s.getStatus(ctx)
		if isFinished || err != nil {
			return err
		}
		// The ranges of an open job do not move, so the plan's route is that of timestamp.
		position, err := s.attach(ctx, &storepb.AttachRequest{
			GroupId: s.groupID, RouteVersion: timestamp, Timestamp: timestamp, Extents: extents, SourceAddresses: []string{s.node.Address()},
		})
		switch {
		case err == nil:
			reply, err := s.record.Update(ctx, &metapb.UpdateJobRequest{
				AddedItems: []*metapb.JobItem{{Kind: job.ItemStep, Number: s.number, ByteCount: uint64(sizeBytes)}},
				Positions:  []*metapb.Position{position},
			})
			if err != nil || reply.Applied {
				return err
			}
		case sqlerror.HasCode(err, pgerrcode.DiskFull):
			return err
		case deadline.IsZero():
			deadline = time.Now().Add(job.UnavailableTimeout)
		case time.Now().After(deadline):
			return sqlerror.Newf(pgerrcode.SystemError, "group %d does not accept the job's files", s.groupID).WithDetail(err.Error() + ".")
		}
		if err := backoff.Sleep(ctx); err != nil {
			return err
		}
	}
}

// attach tries each store of the group once.
func (s step) attach(ctx context.Context, request *storepb.AttachRequest) (*metapb.Position, error) {
	topology, err := s.record.Meta.GetTopology(ctx, s.groupID)
	if err != nil {
		return nil, err
	}
	var refusals []string
	for _, store := range topology.Stores {
		if !store.Live {
			continue
		}
		outcome := &storepb.Outcome{}
		err := s.node.GetPeer(store.Address, transport.ClassBulk).CallWithRelays(ctx, storepb.MethodAttach, request, outcome, s.record.Meta.NewRelayLister(s.groupID))
		switch {
		case sqlerror.HasCode(err, pgerrcode.DiskFull):
			return nil, err
		case err != nil:
			refusals = append(refusals, fmt.Sprintf("%s: %v", store.Address, err))
		case outcome.Code != storepb.Code_CODE_OK:
			refusals = append(refusals, fmt.Sprintf("%s: %s %s", store.Address, outcome.Code, outcome.Message))
		default:
			return &metapb.Position{GroupId: s.groupID, Term: outcome.Term, Index: outcome.Index}, nil
		}
	}
	return nil, fmt.Errorf("its live stores answered %q", refusals)
}
