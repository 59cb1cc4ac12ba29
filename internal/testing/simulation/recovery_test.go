package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/sql/session"
	"ordex.invalid/ordex.git/internal/tools/admin"
)

// demandProgress requires that no row stays locked, and that each action succeeds on each gateway.
func (r *run) demandProgress(name string, c *client, w workload) {
	setTraceName(context.Background(), name)
	defer c.disconnect()
	lockAllRows := func(c *client) {
		for _, table := range w.tables {
			c.query("SELECT 1 FROM " + table + " FOR UPDATE")
		}
	}
	for _, gateway := range r.gateways {
		c.useGateway(gateway)
		for _, action := range slices.Concat([]func(*client){lockAllRows}, w.actions) {
			r.waitUntil(progress, func(context.Context) error { return c.perform(action) })
		}
	}
}

// waitUntil repeats check until it succeeds. A failure after recoveryTimeout is a violation.
func (c *cluster) waitUntil(violated promise, check func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	backoff := wait.NewBackoff(20*time.Millisecond, 500*time.Millisecond)
	for err := check(ctx); err != nil; err = check(ctx) {
		if backoff.Sleep(ctx) != nil {
			c.fail(violated, fmt.Sprintf("after %v without faults: %v", recoveryTimeout, err))
		}
	}
}

func (c *cluster) checkHealth(ctx context.Context) error {
	status, err := c.admin.GetStatus(ctx)
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(status.MetaMembers, func(member admin.MemberStatus) bool { return member.State != "leader" && member.State != "follower" }):
		return fmt.Errorf("meta has the members %v", status.MetaMembers)
	case status.GroupCount == 0 || status.UnderReplicatedGroupCount+status.UnavailableGroupCount > 0 || status.LiveStoreCount < len(c.stores):
		return fmt.Errorf("%d stores are live, and the groups are %+v", status.LiveStoreCount, status.Groups)
	}
	return c.visitEngines(func(*node, *session.Engine) error { return nil })
}

func (c *cluster) visitEngines(visit func(*node, *session.Engine) error) (err error) {
	for _, gateway := range c.gateways {
		p := gateway.getProcess()
		engine := p.acquireEngine()
		if engine == nil {
			return fmt.Errorf("%s accepts no sessions", gateway)
		}
		err = errors.Join(err, visit(gateway, engine))
		p.sessions.Done()
	}
	return err
}

func (c *cluster) checkIdle(ctx context.Context) error {
	status, err := c.admin.GetStatus(ctx)
	if err == nil && (status.ActiveMoveCount > 0 || slices.ContainsFunc(status.Jobs, func(job admin.JobStatus) bool { return job.IsOpen })) {
		return fmt.Errorf("%d moves are active, and the jobs are %+v", status.ActiveMoveCount, status.Jobs)
	}
	return err
}

// checkMemoryReleased verifies I16.
func (c *cluster) checkMemoryReleased(context.Context) error {
	return c.visitEngines(func(gateway *node, engine *session.Engine) error {
		if reservedBytes := engine.GetMemoryPool().GetReservedBytes(); reservedBytes != 0 {
			return fmt.Errorf("%s has %d reserved bytes without a session", gateway, reservedBytes)
		}
		return nil
	})
}

func (c *cluster) checkReplicasAndIndexes(ctx context.Context) error {
	report, err := c.admin.Check(ctx, "", nil)
	if len(report.Problems) > 0 {
		c.fail(durability, fmt.Sprintf("admin check reports %q", report.Problems))
	}
	return err
}
