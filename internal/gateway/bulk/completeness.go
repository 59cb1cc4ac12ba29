package bulk

import (
	"context"
	"fmt"
	"math"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// newIncompleteError ends a job that must not be published. Its client starts another.
func newIncompleteError(format string, arguments ...any) error {
	return sqlerror.Newf(pgerrcode.SerializationFailure, "the job is incomplete: %s", fmt.Sprintf(format, arguments...))
}

// checkEntryCount compares the entries that the senders counted with those of the attached partitions, each of
// which its store has compared with a seal. It does not rely on the logic of rounds.
func (j Job) checkEntryCount(ctx context.Context) error {
	seals, _, err := job.ReadItems[bulkpb.Seal](ctx, j.Record, job.ItemSeal)
	if err != nil {
		return err
	}
	steps, err := j.GetItems(ctx, job.ItemStep, 0, math.MaxUint64)
	// A job that another coordinator has published has no items.
	if err != nil || !steps.Job.IsOpen() {
		return err
	}
	// Only the first round sends all entries.
	var sentCount, attachedCount uint64
	for _, part := range seals[0].Parts {
		sentCount += part.EntryCount
	}
	for _, step := range steps.Items {
		var entryCount uint64
		for _, seal := range seals {
			entryCount = max(entryCount, seal.EntryCounts[step.Number-1])
		}
		attachedCount += entryCount
	}
	if attachedCount != sentCount {
		return newIncompleteError("%d entries were sent, and %d are attached", sentCount, attachedCount)
	}
	return nil
}
