// Package meta runs a member of the meta group, which orders commits and holds the cluster's metadata.
//
// All durable state is in package state, behind one Raft log. This package adds what is not
// deterministic: the handlers, and the tasks of the leader. Those tasks work from heartbeats that
// the leader keeps in memory. A new leader starts without them and waits for fresh ones, and no
// invariant depends on them: a wrong guess aborts a transaction or expires a snapshot, explicitly.
package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/meta/placement"
	"ordex.invalid/ordex.git/internal/meta/state"
	"ordex.invalid/ordex.git/internal/replication"
)

const (
	drainTimeout      = 2 * time.Second
	readyPollInterval = 20 * time.Millisecond
	logDirectoryName  = "log"
)

type server struct {
	config     Config
	node       *transport.Node
	machine    *state.Machine
	host       *replication.Host
	replica    *replication.Replica
	supervisor *placement.Supervisor
	// leader is nil unless this member leads.
	leader atomic.Pointer[leader]
	// survey replaces leader while meta is behind the stores.
	survey atomic.Pointer[storeSurvey]
	// historyError is set while this member leads, and serves nothing since the stores have seen later timestamps.
	historyError atomic.Pointer[error]
	// membershipMutex is held from the check of a store's change of membership until its outcome.
	membershipMutex wait.Mutex
	// proposalMutex keeps the log in the order of the times that its entries carry.
	proposalMutex sync.Mutex
	preserved     *preservedDirectory
}

// Run serves until ctx ends or the disk fails.
func Run(ctx context.Context, config Config) error {
	config.setDefaults()
	if err := config.validate(); err != nil {
		return err
	}
	if config.Ready != nil {
		config.Ready = sync.OnceFunc(config.Ready)
	}
	for {
		if err := serve(ctx, config); !errors.Is(err, errOutdatedDirectory) {
			return err
		}
	}
}

// serve returns errOutdatedDirectory if the next call would continue from the preserved directory.
func serve(ctx context.Context, config Config) (err error) {
	s := &server{config: config}
	s.node, err = transport.NewNode(config.Config)
	if err != nil {
		return err
	}
	defer s.node.Close()
	if err := s.node.Listen(); err != nil {
		return err
	}
	if err := s.openReplica(); err != nil {
		return err
	}
	s.supervisor = placement.NewSupervisor(placement.Config{
		Directory: directory{s}, Transport: s.node, InitialStoreCount: config.InitialStoreCount, RepairDelay: config.RepairDelay,
		GetUncheckedEpoch: s.getUncheckedEpoch,
	})
	s.registerHandlers()
	s.node.Serve()

	background, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var workers sync.WaitGroup
	workers.Go(func() { s.announceReadiness(background) })
	workers.Go(func() { s.leadRepeatedly(background) })
	outdated := make(chan struct{})
	workers.Go(func() {
		if s.supervisePreservedDirectory(background) {
			close(outdated)
		}
	})
	select {
	case <-outdated:
		err = errOutdatedDirectory
	case <-ctx.Done():
		drain, cancelDrain := context.WithTimeout(background, drainTimeout)
		s.host.Drain(drain)
		cancelDrain()
	case <-s.host.Done():
	}
	cancel()
	workers.Wait()
	if closeErr := s.host.Close(); closeErr != nil || err == nil {
		return closeErr
	}
	return cmp.Or(s.preserved.beginRestore(), err)
}

func (s *server) openReplica() (err error) {
	address := s.node.Address()
	index := slices.Index(s.config.MetaAddresses, address)
	if index < 0 {
		return fmt.Errorf("the advertised address %s is not in --meta %v", address, s.config.MetaAddresses)
	}
	fileSystem := cmp.Or(s.config.FileSystem, vfs.Default)
	s.preserved, err = openPreservedDirectory(fileSystem, s.config.DataDirectory)
	if err != nil {
		return err
	}
	s.machine, err = state.Open(fileSystem, s.config.DataDirectory)
	if err != nil {
		return err
	}
	s.machine.SetWallClock(s.config.ReadWallClock)
	machine := versionedMachine{s.machine, s.node}
	if err := machine.adoptClusterVersion(); err != nil {
		return err
	}
	config := replication.Config{
		Directory: filepath.Join(s.config.DataDirectory, logDirectoryName),
		Transport: s.node,
		Settings:  s.config.Replication,
		Self:      replication.Node{ID: uint32(index + 1), Address: address},

		RuntimeDirectory:       s.config.RuntimeDirectory,
		IsMetaHistoryConfirmed: s.isHistoryConfirmed,
		PreserveMetaDirectory:  s.preserveDirectory,
	}
	if machine.GetClusterVersion() < version.Integrity {
		config.InspectMetaLog = s.adoptLoggedVersion3
	}
	s.host, s.replica, err = replication.OpenMetaHost(config, s.config.MetaAddresses, machine)
	return err
}

// announceReadiness reports readiness once the member has applied the bootstrap and a supported version, and knows a leader.
func (s *server) announceReadiness(ctx context.Context) {
	for range wait.Tick(ctx, readyPollInterval) {
		if s.machine.GetClusterID() != 0 && s.machine.GetClusterVersion() >= s.node.Config().Versions.Oldest && s.replica.GetLeader().ID != 0 {
			slog.Info("meta member is ready", "address", s.node.Address(), "leader", s.replica.GetLeader().Address)
			if s.config.Ready != nil {
				s.config.Ready()
			}
			return
		}
	}
}

// propose logs a command and decodes its result into reply, unless that is nil.
func (s *server) propose(ctx context.Context, method transport.Method, request, reply proto.Message) error {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	_, result, err := replication.WaitForOutcome(ctx, func(done func(replication.Position, []byte, error)) { s.proposeAsync(method, encoded, done) })
	if err != nil {
		return convertProposalError(err)
	}
	return metapb.DecodeReply(result, reply)
}

func convertProposalError(err error) error {
	if _, notLeader := errors.AsType[*replication.NotLeaderError](err); notLeader || errors.Is(err, replication.ErrOverloaded) {
		return fmt.Errorf("%w: %w", metapb.ErrRetry, err)
	}
	return fmt.Errorf("%w: %w", metapb.ErrUnknown, err)
}
