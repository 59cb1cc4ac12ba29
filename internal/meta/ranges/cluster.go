// Package ranges places ranges on groups. It runs in the meta leader.
//
// The balancer decides what to split, merge and move, and records that in meta's log. The mover
// runs every recorded move, whoever recorded it. A move is three log entries: begin; decide, which
// switches the owner or cancels (I8); and end, once both groups have acted on the decision. A new leader
// continues where the log says that the old one stopped, and so cancels a move whose transfer had begun.
package ranges

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/meta/placement"
	"ordex.invalid/ordex.git/internal/meta/state"
)

// Cluster is what the mover and the balancer use of the meta leader.
type Cluster struct {
	Machine *state.Machine
	Node    *transport.Node
	// Propose logs a command and decodes its result into reply, unless that is nil.
	Propose        func(ctx context.Context, method transport.Method, request, reply proto.Message) error
	GetGroupStatus func(groupID uint32) placement.GroupStatus
	GetDiskUsage   func(storeID uint32) diskspace.Usage
	// CountFittingRows returns how many of the cluster's widest rows a store has the memory to copy at once, or 0 if that is unknown.
	CountFittingRows func(storeID uint32) int
}

// listAddresses returns the addresses of a group's stores: firstStoreID, then the live ones, then the rest.
func listAddresses(topology *feed.Topology, groupID, firstStoreID uint32) []string {
	group := topology.GetGroup(groupID)
	storeIDs := slices.Concat(group.StoreIds, group.TargetStoreIds)
	getRank := func(storeID uint32) int {
		if storeID == firstStoreID {
			return 0
		} else if topology.GetStore(storeID).Live {
			return 1
		}
		return 2
	}
	slices.SortStableFunc(storeIDs, func(a, b uint32) int { return getRank(a) - getRank(b) })
	var addresses []string
	for _, storeID := range storeIDs {
		if address := topology.GetStore(storeID).Address; !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (c Cluster) listAddresses(groupID uint32) []string {
	return listAddresses(c.Machine.GetView().Topology, groupID, c.GetGroupStatus(groupID).LeaderStoreID)
}

// callLeader tries the stores of a group, once each, until one gives another outcome than CODE_NOT_LEADER.
// getOutcome finds that in reply.
func (c Cluster) callLeader(ctx context.Context, groupID uint32, method transport.Method, request, reply proto.Message, getOutcome func() *storepb.Outcome) error {
	var errs error
	addresses := c.listAddresses(groupID)
	for _, address := range addresses {
		callContext, cancel := context.WithCancelCause(ctx)
		go c.cancelAtLeaderChange(callContext, cancel, groupID, address)
		err := c.Node.GetPeer(address, transport.ClassControl).CallWithRelays(callContext, method, request, reply, func(context.Context) []string { return addresses })
		cancel(err)
		outcome := getOutcome()
		switch {
		case err != nil:
			errs = errors.Join(errs, fmt.Errorf("group %d at %s: %w", groupID, address, context.Cause(callContext)))
		case outcome.GetCode() == storepb.Code_CODE_OK && outcome != nil:
			return nil
		case outcome.GetCode() != storepb.Code_CODE_NOT_LEADER:
			return errors.Join(errs, checkOutcome(groupID, outcome))
		}
	}
	return cmp.Or(errs, fmt.Errorf("group %d has no leader", groupID))
}

// cancelAtLeaderChange ends a call to a store once another leads the group. A store whose disk blocks keeps its
// connections, and would never answer.
func (c Cluster) cancelAtLeaderChange(ctx context.Context, cancel context.CancelCauseFunc, groupID uint32, address string) {
	// One observation can be of a report from before the called store's election.
	wasReplaced := false
	for wait.Sleep(ctx, time.Second) == nil {
		leaderID := c.GetGroupStatus(groupID).LeaderStoreID
		isReplaced := leaderID != 0 && c.Machine.GetView().Topology.GetStore(leaderID).GetAddress() != address
		if isReplaced && wasReplaced {
			cancel(fmt.Errorf("store %d has become the leader", leaderID))
		}
		wasReplaced = isReplaced
	}
}

// MeasureSpans asks the stores of a group, in turn, until one answers. The sizes include every commit
// that topology requires.
func MeasureSpans(ctx context.Context, node *transport.Node, topology *feed.Topology, request *storepb.MeasureRequest) (sizes []*storepb.SpanSize, err error) {
	request.RequiredTerm, request.RequiredIndex = topology.GetGroup(request.GroupId).GetRequired()
	// The groups of a copyset ask different stores.
	var firstStoreID uint32
	if storeIDs := topology.GetGroup(request.GroupId).StoreIds; len(storeIDs) > 0 {
		if store := topology.GetStore(storeIDs[int(request.GroupId)%len(storeIDs)]); store.Live {
			firstStoreID = store.Id
		}
	}
	addresses := listAddresses(topology, request.GroupId, firstStoreID)
	for _, address := range addresses {
		reply := &storepb.MeasureReply{}
		err = node.GetPeer(address, transport.ClassBulk).CallWithRelays(ctx, storepb.MethodMeasure, request, reply, topology.NewRelayLister(address))
		if err == nil && len(reply.Sizes) == len(request.Spans) {
			return reply.Sizes, nil
		} else if err == nil {
			err = fmt.Errorf("got %d sizes for %d spans", len(reply.Sizes), len(request.Spans))
		}
	}
	return nil, fmt.Errorf("cannot measure group %d at %v: %w", request.GroupId, addresses, err)
}

func checkOutcome(groupID uint32, outcome *storepb.Outcome) error {
	switch {
	case outcome == nil:
		return fmt.Errorf("group %d gave no outcome", groupID)
	case outcome.Code == storepb.Code_CODE_BLOCKED:
		return fmt.Errorf("group %d: a running transaction has intents in the spans", groupID)
	case outcome.Code != storepb.Code_CODE_OK:
		return fmt.Errorf("group %d answered %s %s", groupID, outcome.Code, outcome.Message)
	}
	return nil
}
