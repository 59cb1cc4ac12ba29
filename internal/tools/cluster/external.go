package cluster

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
)

// External is a cluster under the `ordex local` of another build, whose nodes may take other flags than this build's.
type External struct {
	Manifest
	supervisor *Child
}

// StartExternal runs `local` with flags as a subcommand of command, and waits until the cluster is ready.
func StartExternal(ctx context.Context, command []string, dataDirectory string, flags ...string) (*External, error) {
	arguments := slices.Concat(command, []string{"local", "--data-dir", dataDirectory, "--port", "0"}, flags)
	var output strings.Builder
	local := exec.Command(arguments[0], arguments[1:]...)
	local.Stderr = &output
	supervisor, err := StartChild(local, syscall.SIGKILL)
	if err != nil {
		return nil, err
	}
	external := &External{supervisor: supervisor}
	for range wait.Tick(ctx, 20*time.Millisecond) {
		external.Manifest, err = ReadManifest(dataDirectory)
		if err == nil {
			return external, nil
		}
		if !supervisor.IsRunning() {
			break
		}
	}
	external.Kill()
	return nil, fmt.Errorf("%v did not become ready: %s", arguments, output.String())
}

// GetUsage returns the resource use of the supervisor and the nodes.
func (e *External) GetUsage() (Usage, error) { return GetUsageWithChildren(e.supervisor.PID()) }

// Kill sends SIGKILL to the supervisor, and thereby on Linux to all nodes.
func (e *External) Kill() { e.supervisor.Stop(syscall.SIGKILL, drainTimeout) }
