package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
)

const (
	// samplePoolBytes has room for the sample of one table.
	samplePoolBytes = 64 << 20
	// tableLockTimeout is how long an erasure waits for a schema change.
	tableLockTimeout = time.Minute
	// purgeTimeout is how long a meta member has to catch up, truncate its log and write a checkpoint.
	purgeTimeout = time.Minute
)

// pauseBalancer pauses the balancer until resume is called. A lapse, as in an election, can only cause another pass of the erasure.
func (c *Client) pauseBalancer(ctx context.Context) (resume func(), err error) {
	if err := callMeta(ctx, c.meta.PauseBalancer); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for range wait.Tick(ctx, monitorInterval) {
			_ = c.meta.PauseBalancer(ctx) // The call retries until ctx ends.
		}
	}()
	return cancel, nil
}

// eraseStatistics analyzes each table again whose stored statistics are older than timestamp.
func eraseStatistics(ctx context.Context, client *kv.Client, timestamp uint64, progress Progress) error {
	const stage = "replacing the statistics of tables"
	progress.report(stage, 0, 1)
	if err := ddl.NewManager(client, exec.NewMemoryPool(samplePoolBytes)).ReplaceStatistics(ctx, timestamp, tableLockTimeout); err != nil {
		return fmt.Errorf("meta may still hold deleted values: %w", err)
	}
	progress.report(stage, 1, 1)
	return nil
}

// purgeMeta erases the errors of the jobs that had ended at timestamp, and then all earlier states from the files of every member.
func (c *Client) purgeMeta(ctx context.Context, timestamp uint64, progress Progress) error {
	const stage = "rewriting the files of meta"
	progress.report(stage, 0, 1)
	ctx, cancel := context.WithTimeout(ctx, purgeTimeout)
	defer cancel()
	request, err := c.meta.EraseJobFailures(ctx, timestamp)
	if err != nil {
		return err
	}
	status, err := c.getClusterStatus(ctx)
	if err != nil {
		return err
	}
	var addresses []string
	for _, member := range status.Members {
		addresses = append(addresses, member.Address)
	}
	// A member that has just restarted is listed twice.
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	listRelays := func(context.Context) []string { return addresses }
	var calls errgroup.Group
	for _, address := range addresses {
		calls.Go(func() error {
			peer := c.node.GetPeer(address, transport.ClassBulk)
			if err := peer.CallWithRelays(ctx, metapb.MethodPurgeMember, request, &metapb.Empty{}, listRelays); err != nil {
				return fmt.Errorf("meta member %s may still hold deleted values: %w", address, err)
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	progress.report(stage, 1, 1)
	return nil
}
