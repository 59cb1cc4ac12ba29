package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/testing/chaos/history"
	"ordex.invalid/ordex.git/internal/tools/cluster/network"
)

const (
	// The rows take two requests of a transfer, and the second is under way after faultByteCount.
	movedRowCount  = 1800
	faultByteCount = 1_400_000
	// requestDelay is the time in which the destination's leader must be paused.
	requestDelay = 200 * time.Millisecond
	// settleDuration lets meta raise the required positions for the last commits.
	settleDuration = 2 * time.Second
	// reformedDuration lets a transfer reach the new epoch before the old leader returns.
	reformedDuration = 6 * time.Second
)

// moveRangeTo moves the whole table, however many moves that takes.
func (r *reformation) moveRangeTo(ctx context.Context, groupID uint32) error {
	return waitUntil(ctx, history.Progress, func() error {
		layout, err := r.admin.GetLayout(ctx, "chaos_moved")
		if err != nil {
			return err
		}
		ranges := slices.Concat(layout.Indexes...)
		for i := range ranges {
			ranges[i].GroupID = groupID
		}
		return r.admin.MoveRanges(ctx, ranges, nil)
	})
}

// executeUntilSuccess starts a transaction again if it fails.
func (c *client) executeUntilSuccess(ctx context.Context, sql string, handleRow func(row)) error {
	return waitUntil(ctx, history.Progress, func() error {
		err := c.connect(ctx)
		if err == nil {
			results := c.connection.Exec(ctx, sql)
			for results.NextResult() {
				_, _ = readResult(results.ResultReader(), handleRow) // Close repeats the error
			}
			err = results.Close()
		}
		if err != nil {
			c.disconnect()
		}
		return err
	})
}

// prepareMove creates a table in the source group, and runs a statement in a transaction that stays open. Its snapshot
// keeps the rows out of files, which a transfer would send in one request. Then the survivor stops.
func (r *reformation) prepareMove(ctx context.Context, holder *client, sourceID uint32, heldStatement string) error {
	c := r.load.newClient("reformation-setup", 0)
	defer c.disconnect()
	for _, step := range []func() error{
		func() error {
			return c.executeUntilSuccess(ctx, "CREATE TABLE IF NOT EXISTS chaos_moved (id bigint PRIMARY KEY, body text)", nil)
		},
		func() error { return r.moveRangeTo(ctx, sourceID) },
		func() error {
			return holder.executeUntilSuccess(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ; "+heldStatement, func(row) {})
		},
		func() error {
			return c.executeUntilSuccess(ctx, fmt.Sprintf(
				"INSERT INTO chaos_moved SELECT n, repeat(md5(n::text), 31) FROM generate_series(1, %d) n ON CONFLICT DO NOTHING", movedRowCount), nil)
		},
	} {
		if err := step(); err != nil {
			return err
		}
	}
	_ = wait.Sleep(ctx, settleDuration)
	return r.stopSurvivor()
}

// reformMoveSource discards the start of the export after the view has been copied, while a client commits.
func (r *reformation) reformMoveSource(ctx context.Context) error {
	holder, writer := r.load.newClient("reformation-holder", 0), r.load.newClient("reformation-writer", 1)
	defer holder.disconnect()
	defer writer.disconnect()
	// The intent makes the transfer wait after its view.
	if err := r.prepareMove(ctx, holder, r.group.ID, "INSERT INTO chaos_moved VALUES (0)"); err != nil {
		return err
	}
	var moveErr error
	var writtenIDs []int64
	var workers sync.WaitGroup
	writeContext, stopWriting := context.WithCancel(ctx)
	workers.Go(func() {
		defer stopWriting()
		moveErr = r.moveRangeTo(ctx, r.otherGroup.ID)
	})
	_ = wait.Sleep(ctx, 700*time.Millisecond)
	workers.Go(func() {
		for id := int64(movedRowCount + 1); wait.Sleep(writeContext, 20*time.Millisecond) == nil; id++ {
			if writer.executeUntilSuccess(writeContext, fmt.Sprintf("SET statement_timeout = 500; INSERT INTO chaos_moved VALUES (%d) ON CONFLICT DO NOTHING", id), nil) == nil {
				writtenIDs = append(writtenIDs, id)
			}
		}
	})
	err := r.reformGroup(ctx, r.killLeaderSilently, reformedDuration)
	workers.Wait()
	if err := errors.Join(err, moveErr); err != nil {
		return err
	}
	return r.checkMovedRows(ctx, writtenIDs)
}

// reformMoveDestination discards the first request of a transfer while the second is under way.
func (r *reformation) reformMoveDestination(ctx context.Context) error {
	holder := r.load.newClient("reformation-holder", 0)
	defer holder.disconnect()
	if err := r.prepareMove(ctx, holder, r.otherGroup.ID, "SELECT count(*) FROM chaos_moved"); err != nil {
		return err
	}
	from, to := r.otherLeader.Name, r.leader.Name
	removeDelay := r.network.AddRule(network.Rule{From: []string{from}, To: []string{to}, Delay: requestDelay})
	limit, moved := r.network.GetByteCount(from, to)+faultByteCount, make(chan error, 1)
	go func() { moved <- r.moveRangeTo(ctx, r.group.ID) }()
	// If the two groups have one leader, or have changed theirs, no request crosses the link.
	for len(moved) == 0 && r.network.GetByteCount(from, to) < limit {
		time.Sleep(time.Millisecond)
	}
	removeDelay()
	if err := errors.Join(r.reformGroup(ctx, r.pauseLeader, reformedDuration), <-moved); err != nil {
		return err
	}
	return r.checkMovedRows(ctx, nil)
}

func (r *reformation) checkMovedRows(ctx context.Context, expectedIDs []int64) error {
	if _, err := r.waitForReplicas(ctx); err != nil {
		return err
	}
	for id := range int64(movedRowCount) {
		expectedIDs = append(expectedIDs, id+1)
	}
	c, isStored := r.load.newClient("reformation-reader", 0), map[int64]bool{}
	defer c.disconnect()
	err := c.executeUntilSuccess(ctx, "SELECT id FROM chaos_moved", func(values row) { isStored[values.getNumber("id")] = true })
	expectedCount := len(expectedIDs)
	if lostIDs := slices.DeleteFunc(expectedIDs, func(id int64) bool { return isStored[id] }); err == nil && len(lostIDs) > 0 {
		return history.Violation{Promise: history.Durability, Description: fmt.Sprintf(
			"a move across a re-formation of group %d lost %d of %d acknowledged rows, such as %d", r.group.ID, len(lostIDs), expectedCount, lostIDs[0])}
	}
	return err
}
