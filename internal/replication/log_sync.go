package replication

import "time"

// maxUnsyncedBytes makes a slow disk throttle the loop, and with it the leaders.
const maxUnsyncedBytes = 1 << 20

// logSync describes the sync of the log that runs beside the loop. It belongs to the loop.
type logSync struct {
	isRunning bool
	startTime time.Time
	startTick int64
	// iterationDuration is that of the loop's last iteration, which can have delayed the notice of the sync's end.
	iterationDuration time.Duration
}

// startDueSync starts a sync if one is due and none is running.
func (h *Host) startDueSync() error {
	if h.sync.isRunning || !h.isSyncDue() {
		return nil
	}
	if bufferedBytes := h.logs.GetBufferedBytes(); bufferedBytes > 0 {
		loggedBytes.Add(float64(bufferedBytes))
		h.sync = logSync{isRunning: true, startTime: time.Now(), startTick: h.tick.Load()}
		if err := h.logs.StartSync(h.runInline); err != nil {
			return err
		}
		// The write is part of the sync's duration.
		h.iterationStartTime = time.Now()
	}
	h.sealAcknowledgments()
	if !h.sync.isRunning {
		h.releaseAcknowledgments()
	}
	return nil
}

// finishSync sends the acknowledgments of a sync that has ended. It waits for a sync that has lasted a whole tick,
// so that a blocked disk stalls the Host.
func (h *Host) finishSync() error {
	if !h.sync.isRunning {
		return nil
	}
	mustWait := h.tick.Load() > h.sync.startTick+1 || h.logs.GetChangedBytes()-h.logs.GetSyncedBytes() >= maxUnsyncedBytes
	if isDone, err := h.logs.PollSync(mustWait); !isDone || err != nil {
		return err
	}
	h.sync.isRunning = false
	h.recordSync(time.Since(h.sync.startTime), h.sync.iterationDuration)
	h.releaseAcknowledgments()
	h.markDueRounds()
	return nil
}

// syncLogs blocks until all changes of the log are durable.
func (h *Host) syncLogs() error {
	bufferedBytes, startTime := h.logs.GetBufferedBytes(), time.Now()
	err := h.logs.Sync()
	if bufferedBytes > 0 {
		loggedBytes.Add(float64(bufferedBytes))
		h.recordSync(time.Since(startTime), 0)
	}
	return err
}

// recordSync does not hold noticeDelay, which is part of duration, against the disk.
func (h *Host) recordSync(duration, noticeDelay time.Duration) {
	syncSeconds.Observe(duration.Seconds())
	h.diskSpeed.recordSync(duration - noticeDelay)
}
