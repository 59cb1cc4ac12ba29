package store

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/replication"
)

// maxQueuedResolutions bounds the backlog of a group. The sweeper resolves what is dropped.
const maxQueuedResolutions = 1 << 14

// decisionHandler receives storepb.MethodDecisions from all connections.
type decisionHandler struct {
	server *server
	ctx    context.Context

	mutex sync.Mutex
	// backlogs has an entry for each group for which resolveBacklog runs.
	backlogs map[uint32][]*storepb.Resolution
}

func (d *decisionHandler) handleMessage(message []byte) {
	request := &storepb.ResolveRequest{}
	if err := proto.Unmarshal(message, request); err != nil {
		slog.Warn("ignoring an undecodable message with decisions", "error", err)
		return
	}
	groupID := request.GroupId
	if isLeader := d.server.releaseLocks(groupID, request.Resolutions) == nil; !isLeader || !d.server.engine.GetGroup(groupID).HasLargePrepares() {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	backlog, isRunning := d.backlogs[groupID]
	if len(backlog) < maxQueuedResolutions {
		d.backlogs[groupID] = append(backlog, request.Resolutions...)
	}
	if !isRunning {
		d.server.tasks.Go(func() { d.resolveBacklog(groupID) })
	}
}

func (d *decisionHandler) resolveBacklog(groupID uint32) {
	for backlog := d.takeBacklog(groupID); len(backlog) > 0; backlog = d.takeBacklog(groupID) {
		if err := d.server.resolveInSteps(d.ctx, groupID, backlog); err != nil {
			slog.Debug("leaving intents to the group's sweeper", "group_id", groupID, "error", err)
		}
	}
}

func (d *decisionHandler) takeBacklog(groupID uint32) []*storepb.Resolution {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	backlog := d.backlogs[groupID]
	if len(backlog) == 0 {
		delete(d.backlogs, groupID)
	} else {
		d.backlogs[groupID] = nil
	}
	return backlog
}

// resolveInSteps logs resolutions until their transactions have no intent in the group.
func (s *server) resolveInSteps(ctx context.Context, groupID uint32, resolutions []*storepb.Resolution) error {
	replica, group := s.host.GetReplica(groupID), s.engine.GetGroup(groupID)
	if replica == nil {
		return replication.ErrStopped
	}
	request := &storepb.ResolveRequest{GroupId: groupID, Resolutions: resolutions}
	for isUnfinished := len(resolutions) > 0; isUnfinished; {
		request.MaxKeyCount = s.getStepKeyCount()
		outcome, err := s.proposeCommand(ctx, replica, group.EncodeResolve(request), group.IsResolving())
		switch {
		case err == nil:
			isUnfinished = len(outcome.Unfinished) > 0
		case !errors.Is(err, replication.ErrOverloaded) || !replica.IsLeader() || wait.Sleep(ctx, overloadRetryDelay) != nil:
			return err
		}
	}
	return nil
}
