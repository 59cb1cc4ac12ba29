package store

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/store/device"
)

const (
	probeFileName = "probe"
	probeInterval = time.Second
	// blockedIntervalCount is how long one probe lasts before its volume counts as blocked. Intervals are counted, so
	// a pause of the process adds at most one.
	blockedIntervalCount = 8
	// bulkCloseDelay is how much longer such a store keeps the calls of jobs. Closing them discards their work, and
	// stores that are equally slow would do so in turn.
	bulkCloseDelay = 15 * time.Second
)

// runVolumeProbes tells the Host whether data/ or runs/ blocks, which its log does not reveal.
func (s *server) runVolumeProbes(ctx context.Context) {
	requests := make(chan struct{})
	defer close(requests)
	// Nothing waits for this goroutine, since it may never return.
	go func() {
		data := probeFile{directory: filepath.Join(s.config.DataDirectory, databaseDirectory)}
		runs := probeFile{directory: filepath.Join(s.config.DataDirectory, runDirectory)}
		defer data.close()
		defer runs.close()
		serveProbes(requests, func() bool { return len(s.listBulkConnections()) > 0 }, data.probe, runs.probe)
	}()
	setBlocked := s.host.SetDataBlocked
	// Simulated stores share one process, whose reads happen outside their clock.
	if s.config.Network == nil {
		setBlocked = includeBlockedReads(setBlocked)
	}
	requestProbes(ctx, requests, setBlocked)
}

// includeBlockedReads adds to the verdict of each interval the reads of rows, since a fault may affect only some files.
func includeBlockedReads(setBlocked func(bool)) func(bool) {
	var monitor device.ReadMonitor
	return func(isProbeBlocked bool) {
		intervalCount := monitor.Poll()
		if intervalCount == blockedIntervalCount {
			slog.Warn("a read of a file in data/ does not return", "duration", blockedIntervalCount*probeInterval)
		}
		setBlocked(isProbeBlocked || intervalCount >= blockedIntervalCount)
	}
}

// serveProbes runs one probe for each request, so that their durations do not add up.
func serveProbes(requests <-chan struct{}, hasBulkCalls func() bool, probeData, probeRuns func(needsWrite bool)) {
	for range requests {
		// A sync can delay those of the log. Outside jobs, a flush that blocks stalls the Host before writes suffer.
		isInJob := hasBulkCalls()
		probeData(isInJob)
		if !isInJob {
			continue
		}
		if _, isOpen := <-requests; isOpen {
			probeRuns(true)
		}
	}
}

// bypassTimer measures for how long meta has routed around the store.
type bypassTimer struct{ lastLiveTime time.Time }

// recordReply reports whether the store must close the calls of jobs.
func (b *bypassTimer) recordReply(isBypassed, isLogBlocked bool) bool {
	if !isBypassed {
		b.lastLiveTime = time.Now()
	}
	return isBypassed && (isLogBlocked || time.Since(b.lastLiveTime) > bulkCloseDelay)
}

// requestProbes sends a request in each interval, and reports whether their receiver is blocked.
func requestProbes(ctx context.Context, requests chan<- struct{}, setBlocked func(bool)) {
	missedCount := 0
	for range wait.Tick(ctx, probeInterval) {
		select {
		case requests <- struct{}{}:
			missedCount = 0
		default:
			missedCount++
		}
		if missedCount == blockedIntervalCount {
			slog.Warn("the volume of data/ or runs/ does not respond", "duration", blockedIntervalCount*probeInterval)
		}
		setBlocked(missedCount >= blockedIntervalCount)
	}
}

// probeFile is one block that bypasses the kernel's cache. It has a name only while it is being created.
type probeFile struct {
	directory string
	file      *os.File
}

// probe reads the block, after it has rewritten it if needsWrite. An error is a response too.
func (p *probeFile) probe(needsWrite bool) {
	if err := p.accessBlock(needsWrite); err != nil {
		slog.Debug("cannot probe a volume", "directory", p.directory, "error", err)
		p.close()
	}
}

func (p *probeFile) accessBlock(needsWrite bool) (err error) {
	if p.file == nil {
		path := filepath.Join(p.directory, probeFileName)
		if p.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
			return err
		}
		if err := os.Remove(path); err != nil {
			return err
		}
		device.BypassCache(p.file.Fd())
		needsWrite = true
	}
	buffer := device.AcquireBuffer(device.Alignment)
	defer buffer.Release()
	if needsWrite {
		// The buffer may hold rows, and a file system need not store a block of zeros.
		clear(buffer.Data)
		copy(buffer.Data, probeFileName)
		_, err = p.file.WriteAt(buffer.Data, 0)
		err = errors.Join(err, p.file.Sync())
	}
	_, readErr := p.file.ReadAt(buffer.Data, 0)
	return errors.Join(err, readErr)
}

func (p *probeFile) close() {
	if p.file != nil {
		p.file.Close()
		p.file = nil
	}
}
