package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

// slowReplicaTimeout is how long, beyond the time for a copy at slowCopyBytesPerSecond, an entry that names files
// waits for the last replica to have them. That replica then fetches them when the entry arrives, and lags meanwhile.
const (
	slowReplicaTimeout     = 3 * time.Second
	slowCopyBytesPerSecond = 2 << 20
)

func (s *server) handleAttach(ctx context.Context, request *storepb.AttachRequest) (*storepb.Outcome, error) {
	if replica := s.host.GetReplica(request.GroupId); replica != nil && replica.IsAtDiskReserve() {
		return nil, newDiskFullError(request.GroupId)
	}
	fetch := &storepb.FetchFilesRequest{Checksums: storepb.ListChecksums(request.Extents), SourceAddresses: request.SourceAddresses}
	request.SourceAddresses = nil
	return s.proposeWithFiles(ctx, request.GroupId, mvcc.CommandAttach, request, fetch), nil
}

// proposeWithFiles copies files to the replicas of a group that this store leads, and then logs the command that names them (I22).
func (s *server) proposeWithFiles(ctx context.Context, groupID uint32, kind mvcc.CommandKind, request proto.Message, fetch *storepb.FetchFilesRequest) *storepb.Outcome {
	if _, err := files.ParseChecksums(fetch.Checksums); err != nil {
		return &storepb.Outcome{Code: storepb.Code_CODE_INVALID, Message: err.Error()}
	}
	if len(fetch.Checksums) > 0 {
		// A source need not share a group with this store, so replication may never find a relay to it.
		for _, address := range fetch.SourceAddresses {
			defer s.node.WatchLink(address, s.meta.NewStoreRelayLister(address))()
		}
	}
	fetched, err := s.distributeFiles(ctx, groupID, fetch)
	if err != nil {
		return buildRedirection(err)
	}
	defer files.ReleaseAll(fetched)
	// The references must last until the entry is appended or refused, even if the caller has gone.
	outcome, err := s.propose(context.WithoutCancel(ctx), groupID, kind, request)
	if err != nil {
		return buildRedirection(err)
	}
	return outcome
}

// distributeFiles returns references to files once this store has them, and the other replicas have had their time.
// It fails unless another voter has them: this store's copy may be damaged unnoticed, and an entry whose files no
// follower can get would block the log for good.
func (s *server) distributeFiles(ctx context.Context, groupID uint32, fetch *storepb.FetchFilesRequest) ([]*files.File, error) {
	replica := s.host.GetReplica(groupID)
	if replica == nil {
		return nil, replication.ErrStopped
	}
	_, members := replica.AppendMembers(nil)
	if len(members) == 0 {
		return nil, &replication.NotLeaderError{GroupID: groupID, Leader: replica.GetLeader()}
	}
	followerContext, cancel := context.WithCancel(ctx)
	defer cancel()
	hasOtherVoter := slices.ContainsFunc(members[1:], func(member replication.Member) bool { return member.IsVoter })
	followers := slices.DeleteFunc(members[1:], func(member replication.Member) bool { return !member.IsResponsive })
	results := make(chan followerFetch, len(followers))
	for _, follower := range followers {
		go func() {
			results <- followerFetch{follower.IsVoter, s.copier.RequestFetch(followerContext, follower.Node.Address, fetch)}
		}()
	}
	fetched, err := s.copier.Fetch(ctx, fetch)
	if err != nil {
		return nil, err
	}
	timeout := slowReplicaTimeout
	for _, file := range fetched {
		timeout += time.Duration(file.Size()) * (time.Second / slowCopyBytesPerSecond)
	}
	needsCopy := hasOtherVoter && len(fetched) > 0
	errs := []error{errors.New("no other voter has the files")}
	for range followers {
		result := <-results
		errs = append(errs, result.err)
		if result.err == nil && (result.isVoter || !needsCopy) {
			needsCopy = false
			defer time.AfterFunc(timeout, cancel).Stop()
		}
	}
	if needsCopy {
		files.ReleaseAll(fetched)
		return nil, errors.Join(errs...)
	}
	return fetched, nil
}

// followerFetch is the result of copying files to one follower.
type followerFetch struct {
	isVoter bool
	err     error
}
