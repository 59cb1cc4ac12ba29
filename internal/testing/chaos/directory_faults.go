package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/testing/chaos/history"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// maxSubstituteDuration is how long a process runs on a wrong directory. Other faults neither begin nor end meanwhile.
const maxSubstituteDuration = 2500 * time.Millisecond

// newSubstitute returns a process with the command of original, another data directory, and further flags.
func newSubstitute(original *cluster.Process, directory string, flags ...string) *cluster.Process {
	substitute := &cluster.Process{ProcessInfo: original.ProcessInfo}
	substitute.LogPath += ".substitute"
	substitute.Command = slices.Concat(original.Command, []string{"--data-dir", directory}, flags)
	return substitute
}

// runSubstitutes runs substitutes briefly, while replaced are stopped. A substitute may exit with an error, but not panic.
func runSubstitutes(random *rand.Rand, replaced []*cluster.Process, substitutes ...*cluster.Process) (fault, error) {
	stopped, err := killProcesses(replaced...)
	for _, substitute := range substitutes {
		err = errors.Join(err, substitute.Start())
	}
	sleepRandomly(context.Background(), random, maxSubstituteDuration)
	for _, substitute := range substitutes {
		substitute.Kill()
		if crash := substitute.GetCrashError(); crash != nil && substitute.GetExitCode() != 1 {
			err = errors.Join(err, history.Violation{Promise: history.Stability, Description: crash.Error()})
		}
	}
	return fault{detail: fmt.Sprint(listNames(substitutes...))}, errors.Join(err, stopped.end())
}

// startCopy runs a copy of the faulty disk at another address. It takes over if the original does not answer.
func (t *testbed) startCopy(random *rand.Rand) (fault, error) {
	var ports cluster.Ports
	defer ports.Release()
	address, err := ports.ReserveFreeAddress()
	if err == nil {
		_, err = t.network.AddProcess("copy", address)
	}
	if err := errors.Join(err, t.copyFaultyDisk()); err != nil {
		return fault{}, err
	}
	defer t.network.RemoveProcess(address)
	t.hasStartedCopy = true
	// The copy changes, and is then no longer a state that the original had.
	directory := t.diskCopies[len(t.diskCopies)-1]
	t.diskCopies = t.diskCopies[:len(t.diskCopies)-1]
	defer os.RemoveAll(directory)
	return runSubstitutes(random, nil, newSubstitute(t.faultyDisk, directory, "--listen", address, "--http="))
}

func (t *testbed) startStoresOnEmptyDirectories(random *rand.Rand) (fault, error) {
	directory := filepath.Join(t.cluster.DataDirectory, "empty")
	defer os.RemoveAll(directory)
	var substitutes []*cluster.Process
	for _, store := range t.cluster.Stores {
		substitutes = append(substitutes, newSubstitute(store, filepath.Join(directory, store.Name)))
	}
	return runSubstitutes(random, t.cluster.Stores, substitutes...)
}

func (t *testbed) startOnForeignDirectory(random *rand.Rand) (fault, error) {
	if err := t.createForeignCluster(); err != nil {
		return fault{}, err
	}
	victim, foreign := t.drawStore(random), t.foreignCluster.Stores[0]
	if random.IntN(3) > 0 {
		victim, foreign = t.cluster.Metas[random.IntN(len(t.cluster.Metas))], t.foreignCluster.Metas[0]
	}
	return runSubstitutes(random, []*cluster.Process{victim}, newSubstitute(victim, foreign.DataDirectory))
}

// createForeignCluster leaves the directories of another cluster, whose meta has a higher epoch than a young one.
func (t *testbed) createForeignCluster() (err error) {
	if t.foreignCluster != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), t.options.RecoveryTimeout)
	defer cancel()
	t.foreignCluster, err = cluster.Start(ctx, cluster.Options{
		Binary: t.options.Binary, DataDirectory: filepath.Join(t.cluster.DataDirectory, "foreign"), MetaCount: 1, CoreCount: 2,
	})
	if err != nil {
		return err
	}
	defer t.foreignCluster.Kill()
	meta := t.foreignCluster.Metas[0]
	for range 4 {
		meta.Kill()
		err = errors.Join(err, meta.Start(), t.foreignCluster.WaitUntilReady(ctx, meta))
	}
	return err
}
