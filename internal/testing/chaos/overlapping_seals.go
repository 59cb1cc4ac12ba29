package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/testing/chaos/history"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// countDuration is the time in which a gateway gets the counts of sorted runs from the stores that answer.
const countDuration = 500 * time.Millisecond

// overlapImportSeals lets the first gateway seal an import with counts from before the loss of a store, after the second
// has removed the parts that lost entries.
func (r *reformation) overlapImportSeals(ctx context.Context) error {
	importer := r.load.newClient("reformation-importer", 0)
	defer importer.disconnect()
	var faults sync.WaitGroup
	var faultErr error
	onSent := sync.OnceFunc(func() {
		sorters := slices.DeleteFunc(slices.Clone(r.cluster.Stores), func(store *cluster.Process) bool {
			paths, _ := filepath.Glob(filepath.Join(store.DataDirectory, "runs", "*", "*.run"))
			return len(paths) == 0
		})
		if len(sorters) < 2 {
			return
		}
		sorters[0].Pause()
		faults.Go(func() { faultErr = r.overtakeSeal(ctx, sorters[0], sorters[1]) })
	})
	overlappedImport := importAction
	overlappedImport.run = func(c *client, ctx context.Context, event *history.Event) error {
		return c.importTableWithHook(ctx, event, onSent)
	}
	_ = importer.perform(ctx, overlappedImport) // The history has the outcome, and any missing row.
	faults.Wait()
	if faultErr != nil {
		return faultErr
	}
	_, err := r.waitForReplicas(ctx)
	return err
}

// overtakeSeal begins while the first gateway waits for the counts of pausedStore.
func (r *reformation) overtakeSeal(ctx context.Context, pausedStore, emptiedStore *cluster.Process) error {
	_ = wait.Sleep(ctx, countDuration) // The next call reports the end of ctx.
	r.cluster.Gateways[0].Pause()
	defer r.cluster.Gateways[0].Resume()
	pausedStore.Resume()
	err := r.runExclusively(func() error {
		emptiedStore.Kill()
		return errors.Join(os.RemoveAll(emptiedStore.DataDirectory), emptiedStore.Start())
	})
	if err != nil {
		return err
	}
	status, err := r.admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	second := r.load.newClient("reformation-second-importer", 1)
	defer second.disconnect()
	index := slices.IndexFunc(status.Jobs, func(job admin.JobStatus) bool { return job.Kind == "import" && job.State == "loading" })
	// A failure only means that the seals have not overlapped.
	if index >= 0 && second.connect(ctx) == nil {
		_, err := second.execute(ctx, fmt.Sprintf("CALL ordex_advance_import(%d)", status.Jobs[index].ID))
		r.isReformed = err == nil
	}
	return nil
}
