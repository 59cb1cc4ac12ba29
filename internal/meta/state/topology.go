package state

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// registerStore gives a disk its store ID. The last disk to register at an address replaces the others.
func (s *state) registerStore(request *metapb.RegisterStoreRequest) (*metapb.RegisterStoreReply, error) {
	if request.DiskId == 0 || request.Address == "" {
		return nil, errors.New("a store needs a disk ID and an address to register")
	}
	registered := &metapb.Store{Id: uint32(max(1, len(s.view.Topology.Stores))), DiskId: request.DiskId}
	if s.recovery.IsMetaBehind {
		// A lost entry may have given the next ID away.
		if holder := s.view.Topology.GetStore(request.StoreId); request.StoreId == 0 || holder != nil && holder.DiskId != request.DiskId {
			return nil, metapb.ErrRetry
		}
		registered.Id = request.StoreId
	} else if len(s.recovery.Survivors) > 0 {
		// A store of the lost history keeps its ID, since it may have the replicas of a closed group.
		registered.Id = max(registered.Id, s.recovery.MinStoreId)
		if request.StoreId != 0 && request.StoreId < s.recovery.MinStoreId && s.view.Topology.GetStore(request.StoreId) == nil {
			registered.Id = request.StoreId
		}
	}
	update := &metapb.Update{}
	for _, store := range s.view.Topology.ListStores() {
		if store.DiskId == request.DiskId {
			registered = proto.CloneOf(store)
		} else if store.Address == request.Address && !store.Replaced {
			replaced := proto.CloneOf(store)
			replaced.Live, replaced.Replaced = false, true
			update.Stores = append(update.Stores, replaced)
		}
	}
	registered.Address = request.Address
	registered.Zone = request.Zone
	registered.Live = true
	registered.Replaced = false
	if !proto.Equal(registered, s.view.Topology.GetStore(registered.Id)) {
		update.Stores = append(update.Stores, registered)
		s.publish(update)
	}
	return &metapb.RegisterStoreReply{StoreId: registered.Id, ClusterId: s.clusterID}, nil
}

func (s *state) setLiveness(request *metapb.SetLivenessCommand) (*metapb.Empty, error) {
	update := &metapb.Update{}
	for i, id := range slices.Concat(request.LiveStoreIds, request.SilentStoreIds) {
		live := i < len(request.LiveStoreIds)
		if store := s.view.Topology.GetStore(id); store != nil && !store.Replaced && store.Live != live {
			store = proto.CloneOf(store)
			store.Live = live
			update.Stores = append(update.Stores, store)
		}
	}
	if len(update.Stores) > 0 {
		s.publish(update)
	}
	return &metapb.Empty{}, nil
}

// setMembership changes the membership of stores. Removal is final, and applies only to
// decommissioning stores that no group names.
func (s *state) setMembership(request *metapb.SetMembershipCommand) (*metapb.Empty, error) {
	isRemoval := request.Membership == metapb.Membership_MEMBERSHIP_REMOVED
	update := &metapb.Update{}
	for _, id := range request.StoreIds {
		store := s.view.Topology.GetStore(id)
		switch {
		case store == nil:
			return nil, fmt.Errorf("store %d does not exist", id)
		case store.Membership == metapb.Membership_MEMBERSHIP_REMOVED && request.Membership == metapb.Membership_MEMBERSHIP_ACTIVE:
			return nil, fmt.Errorf("store %d was removed; start it with an empty data directory to add it again", id)
		case store.Membership == metapb.Membership_MEMBERSHIP_REMOVED, store.Membership == request.Membership:
		case isRemoval && (store.Membership != metapb.Membership_MEMBERSHIP_DECOMMISSIONING || s.view.Topology.CountReplicas(id) > 0):
		default:
			store = proto.CloneOf(store)
			store.Membership = request.Membership
			update.Stores = append(update.Stores, store)
		}
	}
	if len(update.Stores) > 0 {
		s.publish(update)
	}
	return &metapb.Empty{}, nil
}

func (s *state) putGroups(request *metapb.PutGroupsCommand) (*metapb.Empty, error) {
	for _, record := range request.Groups {
		var version uint64
		if group := s.view.Topology.GetGroup(record.Id); group != nil {
			version = group.Version
		}
		if record.Id == 0 || record.Version != version+1 {
			return nil, fmt.Errorf("version %d of group %d does not follow the stored version %d", record.Version, record.Id, version)
		}
	}
	if err := s.checkDroppedGroups(request.Groups); err != nil {
		return nil, err
	}
	for _, record := range request.Groups {
		if record.IsDropped {
			s.forgetSurvivor(record.Id)
			s.releaseChangeLog(record.Id)
			s.groupProgress[record.Id] = &groupProgress{resolved: math.MaxUint64, forgettable: math.MaxUint64}
		} else if s.groupProgress[record.Id] == nil {
			s.groupProgress[record.Id] = &groupProgress{}
		}
	}
	s.publish(&metapb.Update{Groups: request.Groups})
	s.updateCapture()
	return &metapb.Empty{}, nil
}
