package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// timelineCheckInterval is how often meta's leader inspects members that do not follow it.
const timelineCheckInterval = 2 * time.Second

// FindSurvivor returns the member from whose log ForceMetaEpoch would continue.
func (s MetaSurvey) FindSurvivor() (Node, error) {
	source, _ := ChooseSource(s.responses)
	if source.State.GetLast().GetIndex() == 0 {
		return Node{}, errors.New("no running meta member has data; start one on any copy of its directory, or restore a backup into a new cluster")
	}
	return source.Node, nil
}

// CheckMajority returns nil if enough members answer to commit in a forced epoch.
func (s MetaSurvey) CheckMajority() error {
	if missingCount := len(s.members)/2 + 1 - len(s.responses); missingCount > 0 {
		return fmt.Errorf("first start %d more of the meta members %v, on empty directories if theirs are lost", missingCount, s.listAddressesExcept(s.getVoters(nil), s.responses))
	}
	return nil
}

// ForceMetaEpoch starts a new timeline from the survivor of survey, although its log may lack commits. command is logged
// atomically with the start, so every state of the timeline has it.
func (c *Coordinator) ForceMetaEpoch(ctx context.Context, survey MetaSurvey, command []byte) error {
	survivor, err := survey.FindSurvivor()
	if err := errors.Join(err, survey.CheckMajority()); err != nil {
		return err
	}
	epoch := (SurveyGroup(survey.responses, 0).Epoch/replicationpb.EpochsPerTimeline + 1) * replicationpb.EpochsPerTimeline
	promised := c.RequestPromises(ctx, metaGroupID, epoch, Position{}, ListResponders(survey.responses))
	if !slices.Contains(ListResponders(promised), survivor) {
		return fmt.Errorf("meta member %s has not promised epoch %d", survivor.Address, epoch)
	}
	source, _ := ChooseSource(promised)
	membership := &replicationpb.Membership{Epoch: epoch, ClusterId: source.State.GetMetaRecord().GetClusterId(), PreviousVoterNodeIds: survey.getVoters(nil)}
	return c.formFrom(ctx, source, &replicationpb.ControlRequest{GroupId: metaGroupID, Membership: membership, Command: command}, survey.members, nil, promised)
}

// findTimeline returns the newest timeline of which a responder has an entry.
func findTimeline(responses []Response) (timeline uint32) {
	for _, response := range responses {
		timeline = max(timeline, replicationpb.GetTimeline(response.State.GetLast().GetTerm()))
	}
	return timeline
}

// checkTimeline refuses logs that a forced epoch may have replaced.
func (r metaResponses) checkTimeline() error {
	if SurveyGroup(r.responses, 0).Epoch/replicationpb.EpochsPerTimeline > findTimeline(r.responses) {
		return fmt.Errorf("'ordex admin recover' was interrupted, or its result is only on the members %v", r.listAddressesExcept(r.getVoters(nil), r.responses))
	}
	return nil
}

// endOldTimelines makes the responders that have missed a forced epoch leave theirs. They could otherwise elect a leader among themselves.
func (c *Coordinator) endOldTimelines(ctx context.Context, responses []Response) {
	firstEpoch := findTimeline(responses) * replicationpb.EpochsPerTimeline
	outdated := slices.DeleteFunc(slices.Clone(responses), func(response Response) bool { return response.State.GetPromisedEpoch() >= firstEpoch })
	c.RequestPromises(ctx, metaGroupID, firstEpoch, Position{}, ListResponders(outdated))
}

// superviseTimelines finds the members that follow a leader of an old timeline, and so never ask for admission.
func (h *Host) superviseTimelines(replica *Replica) {
	coordinator := Coordinator{h.network}
	for range wait.Tick(h.ctx, timelineCheckInterval) {
		term, members := replica.AppendMembers(nil)
		members = slices.DeleteFunc(members, func(member Member) bool { return !member.IsResponsive })
		if replicationpb.GetTimeline(term) > 0 && len(members) < len(replica.assignment.Load().GetVoters()) {
			coordinator.endOldTimelines(h.ctx, coordinator.Inspect(h.ctx, metaGroupID, Position{}, replica.listKnownNodes()))
		}
	}
}

// GetFirstIndex returns the index of the first entry of the log.
func (r *Replica) GetFirstIndex(ctx context.Context) (uint64, error) {
	results := make(chan uint64, 1)
	if err := r.host.runInLoop(ctx, func() error {
		firstIndex, err := r.log.FirstIndex()
		results <- firstIndex
		return err
	}); err != nil {
		return 0, err
	}
	return <-results, nil
}

// ReadEntriesAfter returns the entries of the log that follow index, committed or not. It returns more than one only within maxBytes.
func (r *Replica) ReadEntriesAfter(ctx context.Context, index, maxBytes uint64) ([]Entry, error) {
	var entries []Entry
	err := r.host.runInLoop(ctx, func() (err error) {
		entries, err = r.readLogAfter(index, maxBytes)
		return err
	})
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// readLogAfter is ReadEntriesAfter on the Raft loop.
func (r *Replica) readLogAfter(index, maxBytes uint64) (entries []Entry, _ error) {
	logged, err := r.log.Entries(index+1, max(getLastPosition(r.log).Index, index)+1, maxBytes)
	for _, entry := range logged {
		entries = append(entries, Entry{Position: getEntryPosition(entry)})
		if entry.GetType() == raftpb.EntryNormal {
			entries[len(entries)-1].Data = entry.GetData()
		}
	}
	return entries, err
}
