// Package knownbugs has an expected failure for each open bug of the README's known issues.
//
// Each script in testdata runs unchanged ordex processes, and describes the expected and the actual behavior at its top.
// It exits with 1 if it shows its bug, with 0 if the promise holds, with 2 if it cannot run, and with 3 if it is defective.
// With --control it omits the trigger. A fix replaces its script by a Go test.
package knownbugs

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/postgres"
)

var runsKnownBugs = flag.Bool("known-bugs", false, "run the scripts of the open bugs, which exhaust memory and need root for some faults")

const (
	scriptTimeout = 10 * time.Minute
	// stopTimeout lets an interrupted script stop its clusters and unmount its disks.
	stopTimeout     = 30 * time.Second
	bugExitCode     = 1
	defectExitCode  = 3
	timingDirectory = "timing_dependent"
)

var bugPattern = regexp.MustCompile("(?m)^BUG: ")

func TestKnownBugsStillShow(t *testing.T) {
	if !*runsKnownBugs {
		t.Skip("pass -known-bugs")
	}
	postgresDirectory, err := postgres.FindBinaryDirectory()
	require.NoError(t, err)
	environment := append(os.Environ(), "PYTHONPATH=testdata", "ORDEX_POSTGRES_BIN="+postgresDirectory,
		"ORDEX="+clustertest.BuildBinary(t), "ORDEX_RELEASED="+clustertest.BuildRelease(t, clustertest.Version1Commit),
		"ORDEX_OLD="+clustertest.BuildRelease(t, clustertest.Version2Commit), "ORDEX_VERSION_3="+clustertest.BuildRelease(t, clustertest.Version3Commit),
		"ORDEX_PREVIOUS="+clustertest.BuildRelease(t, clustertest.Version4Commit))
	paths, err := filepath.Glob("testdata/*/*.py")
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".py"), func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
			defer cancel()
			command := exec.CommandContext(ctx, "/usr/bin/python3", "-B", path)
			command.Env, command.WaitDelay = environment, stopTimeout
			command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
			output, _ := command.CombinedOutput() // The exit code has the outcome.
			exitCode := command.ProcessState.ExitCode()
			// Python also exits with 1 after a syntax error or a failed import.
			isDefective := exitCode == defectExitCode || exitCode == bugExitCode && !bugPattern.Match(output)
			require.False(t, isDefective, "the script is defective; exit code %d:\n%s", exitCode, output)
			if exitCode != bugExitCode && filepath.Base(filepath.Dir(path)) == timingDirectory {
				t.Skipf("this run missed the trigger, or lacks a privilege; exit code %d:\n%s", exitCode, output)
			}
			require.Equal(t, bugExitCode, exitCode, "if the bug is fixed, remove its script and its known issue:\n%s", output)
		})
	}
}
