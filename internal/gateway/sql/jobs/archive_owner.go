package jobs

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"

	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

func (m *Manager) getClusterID() uint64 { return uint64(m.client.Node.ClusterID()) }

// lockLocation orders the commands of all gateways that start or stop a continuous backup. The caller closes the result.
func (m *Manager) lockLocation(ctx context.Context, location string) (*kv.AdvisoryLocks, error) {
	digest, locks := fnv.New64a(), m.client.NewAdvisoryLocks()
	digest.Write([]byte(location))
	key := metapb.AdvisoryKey{Value: int64(digest.Sum64()), PartCount: 2, Mode: storepb.LockMode_LOCK_MODE_UPDATE}
	if _, err := locks.Acquire(ctx, kv.AdvisoryRequest{Key: key, IsForSession: true, Waits: true}); err != nil {
		locks.Close()
		return nil, err
	}
	return locks, nil
}

// raiseSuccessionCounter returns the last log number of streamID that a restore or a promotion in this cluster has seen, plus 2.
// Without one, it returns 1.
func (m *Manager) raiseSuccessionCounter(ctx context.Context, streamID, minimum uint64) (uint64, error) {
	callContext, cancel := context.WithTimeout(ctx, m.client.UnavailableTimeout)
	defer cancel()
	return m.client.Meta.ReserveCounter(callContext, fmt.Sprintf("archive_%016x", streamID), 0, minimum)
}

// recordSuccession lets the cluster take over archive, provided that its owner writes at most the one log file that may be in transit.
func (m *Manager) recordSuccession(ctx context.Context, archive *continuous.Archive) error {
	owner, err := archive.ReadOwner(ctx)
	if err != nil || !owner.IsOtherThan(m.getClusterID()) {
		return err
	}
	lastNumber, err := archive.FindLastLogNumber(ctx)
	if err == nil {
		_, err = m.raiseSuccessionCounter(ctx, owner.StreamId, lastNumber+2)
	}
	return err
}

// waitForLogFiles lets a live writer reveal itself.
func waitForLogFiles(ctx context.Context) error { return wait.Sleep(ctx, 3*logInterval) }

// takeArchive makes the cluster the owner of archive, and returns the number of the first log file of streamID.
// A silent owner may only have paused, so no cluster but its successor can replace it.
func (m *Manager) takeArchive(ctx context.Context, archive *continuous.Archive, streamID uint64) (uint64, error) {
	earlierNumber, err := archive.FindLastLogNumber(ctx)
	if err == nil && earlierNumber > 0 {
		err = waitForLogFiles(ctx)
	}
	if err != nil {
		return 0, err
	}
	owner, ownerError := archive.ReadOwner(ctx)
	lastNumber, err := archive.FindLastLogNumber(ctx)
	if err := cmp.Or(err, ownerError); err != nil {
		return 0, err
	}
	// An archiver that was just stopped may still write one file.
	limit := earlierNumber + 2
	if owner.IsOtherThan(m.getClusterID()) {
		successionLimit, err := m.raiseSuccessionCounter(ctx, owner.StreamId, 0)
		if err != nil {
			return 0, err
		}
		limit = min(limit, successionLimit)
	}
	if lastNumber >= limit {
		return 0, archive.NewOwnerError()
	}
	return lastNumber + 1, archive.TakeOwnership(ctx, owner, m.getClusterID(), streamID)
}

// endsBeforeRecovery reports whether this cluster wrote the log up to lastNumber before meta lost entries. A recovered copy of a cluster
// has the IDs of the original, so the log must also have no change that the stores had not seen, and no file since their survey.
func (a *archiver) endsBeforeRecovery(ctx context.Context, streamID, lastNumber uint64) (bool, error) {
	survey, err := a.changes.FetchLastSurvey(ctx)
	if survey == nil || err != nil {
		return false, err
	}
	last, err := a.archive.ReadLog(ctx, lastNumber)
	if err != nil || last.Progress.StreamId != streamID || last.Interval.EndTime >= survey.Time {
		return false, err
	}
	if hasChanges, err := a.archive.HasChangesAfter(ctx, last, survey.NewestTimestamp); hasChanges || err != nil {
		return false, err
	}
	if err := waitForLogFiles(ctx); err != nil {
		return false, err
	}
	// Lost entries may have stopped the backup, and a successor becomes the owner before its first file.
	owner, ownerError := a.archive.ReadOwner(ctx)
	currentNumber, err := a.archive.FindLastLogNumber(ctx)
	if err := cmp.Or(err, ownerError); err != nil {
		return false, err
	}
	return currentNumber == lastNumber && !owner.IsReleased && (owner.ClusterId == 0 || owner.StreamId == streamID), nil
}

// releaseArchive ignores errors, since a backup to an unreachable location must end too. The error of another cluster then names the remedy.
func (m *Manager) releaseArchive(ctx context.Context, location string) {
	ctx, cancel := context.WithTimeout(ctx, archiveWaitTimeout)
	defer cancel()
	if archive, err := continuous.Open(ctx, location); err == nil {
		_ = archive.ReleaseOwnership(ctx, m.getClusterID())
	}
}

// confirmOwnership follows a log file of the cluster. Of two clusters that start at once, the one that lost the log may have written the Owner last.
func (m *Manager) confirmOwnership(ctx context.Context, archive *continuous.Archive, streamID uint64) error {
	owner, err := archive.ReadOwner(ctx)
	if err != nil || owner.StreamId == streamID && !owner.IsReleased {
		return err
	}
	return archive.TakeOwnership(ctx, owner, m.getClusterID(), streamID)
}
