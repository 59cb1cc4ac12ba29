package jobs

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/wait"
)

var standbyLag = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "ordex_standby_lag_seconds", Help: "Age of the primary's state that the standby shows.",
}, []string{"location"})

// exportStandbyLag runs until the promotion, on every gateway, since the slot of a standby that has stopped keeps no owner.
// Until it has read the last applied log file, the lag counts from this call.
func (m *Manager) exportStandbyLag(ctx context.Context, location string) {
	defer standbyLag.DeleteLabelValues(location)
	appliedTime, logNumber := time.Now(), uint64(0)
	for range wait.Tick(ctx, logInterval) {
		slot, err := m.findSlot(ctx, location)
		if err == nil && slot.GetKind() != metapb.SlotKind_SLOT_KIND_STANDBY {
			return
		}
		if slot.GetProgress() > logNumber {
			if file, err := readLogWithTimeout(ctx, location, slot.Progress); err == nil {
				appliedTime, logNumber = time.UnixMicro(file.Interval.GetEndTime()), slot.Progress
			}
		}
		standbyLag.WithLabelValues(location).Set(max(time.Since(appliedTime).Seconds(), 0))
	}
}

// readLogWithTimeout does not wait for a location that is unreachable.
func readLogWithTimeout(ctx context.Context, location string, number uint64) (*continuous.LogFile, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveWaitTimeout)
	defer cancel()
	archive, err := continuous.Open(ctx, location)
	if err != nil {
		return nil, err
	}
	return archive.ReadLog(ctx, number)
}
