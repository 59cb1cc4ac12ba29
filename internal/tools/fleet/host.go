package fleet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// Host performs the steps of one machine.
type Host struct {
	Inventory *Inventory
	Index     int
	// Binary is the path of ordex.
	Binary string
	// DataDirectory holds the data of the servers, all logs and the write logs. OutputDirectory holds only records.
	DataDirectory, OutputDirectory string
}

// Open checks Index, and narrows DataDirectory to a subdirectory, so that several hosts can share a machine.
func (h *Host) Open() error {
	if hostCount := len(h.Inventory.addresses); h.Index < 0 || h.Index >= hostCount {
		return fmt.Errorf("--host-index is %d, expected 0 to %d", h.Index, hostCount-1)
	}
	h.DataDirectory = filepath.Join(h.DataDirectory, fmt.Sprint("host-", h.Index))
	return nil
}

// listProcesses returns the processes on this host that have one of roles.
func (h *Host) listProcesses(roles ...cluster.Role) []process {
	return slices.DeleteFunc(slices.Clone(h.Inventory.processes), func(p process) bool {
		return p.hostIndex != h.Index || !slices.Contains(roles, p.role)
	})
}

// isFirstDriver selects the host that performs the cluster-wide actions.
func (h *Host) isFirstDriver() bool {
	return h.Inventory.listProcesses(roleDriver)[0].hostIndex == h.Index
}

func (h *Host) getDetached(name string) detachedProcess {
	return detachedProcess(filepath.Join(h.DataDirectory, name))
}

func (p process) getHTTPAddress() string { return net.JoinHostPort(p.host, strconv.Itoa(p.port+1)) }

func (h *Host) buildCommand(p process) []string {
	v := h.Inventory
	var words []string
	switch directory := filepath.Join(h.DataDirectory, p.getName()); p.role {
	case cluster.RoleMeta:
		words = []string{h.Binary, "meta", "--data-dir", directory, "--initial-stores", strconv.Itoa(v.countInitialStores())}
	case cluster.RoleStore:
		words = []string{h.Binary, "store", "--data-dir", directory}
	case roleReference:
		return expandPlaceholders(v.Reference.ServerCommand, "{address}", p.getAddress())
	case roleImportGateway:
		words = append(h.getImportCommand(), "gateway", "--password-file", v.PasswordPath, "--disable-sampling", "--disable-hot-cache")
	default:
		words = []string{h.Binary, "gateway", "--password-file", v.PasswordPath}
	}
	return slices.Concat(words, []string{
		"--listen", p.getAddress(), "--advertise", p.getAddress(), "--http", p.getHTTPAddress(), "--zone", p.zone,
		"--meta", strings.Join(v.getClientConfig().MetaAddresses, ","),
		"--certs-dir", v.CertsDirectory, "--insecure=" + strconv.FormatBool(v.Insecure),
	}, v.Flags[p.role])
}

func (h *Host) fetch(ctx context.Context, p process, path string) ([]byte, error) {
	return cluster.Fetch(ctx, p.getHTTPAddress(), path, h.Inventory.CertsDirectory)
}

// listActiveServers omits the spare stores that have never run.
func (h *Host) listActiveServers() []process {
	return slices.DeleteFunc(h.listProcesses(serverRoles...), func(p process) bool {
		_, err := os.Stat(filepath.Join(h.DataDirectory, p.getName()))
		return p.isSpare && err != nil
	})
}

// Start starts the host's servers that are not running.
func (h *Host) Start() error {
	return h.startProcesses(slices.Concat(h.listActiveServers(), h.listProcesses(roleReference)))
}

// WaitUntilReady returns once the host's servers have joined the cluster.
func (h *Host) WaitUntilReady(ctx context.Context) error {
	return h.waitForProcesses(ctx, h.listActiveServers())
}

func (h *Host) startProcesses(processes []process) (err error) {
	for _, p := range processes {
		if detached := h.getDetached(p.getName()); !detached.isRunning() {
			err = errors.Join(err, detached.start(h.buildCommand(p)))
		}
	}
	return err
}

func (h *Host) waitForProcesses(ctx context.Context, processes []process) error {
	for len(processes) > 0 {
		name := processes[0].getName()
		_, err := h.fetch(ctx, processes[0], "/ready")
		switch detached := h.getDetached(name); {
		case !detached.isRunning():
			return fmt.Errorf("%s has exited: %s", name, detached.readLastLogLine())
		case err == nil:
			processes = processes[1:]
		case wait.Sleep(ctx, pollInterval) != nil:
			return fmt.Errorf("%s is not ready (%w): %s", name, err, detached.readLastLogLine())
		}
	}
	return nil
}

// Stop sends signal to the host's servers and jobs, and waits until they have exited.
func (h *Host) Stop(ctx context.Context, signal syscall.Signal) error {
	return h.stopProcesses(ctx, "", signal)
}

// CancelJobs ends the host's jobs, which record what they have measured so far.
func (h *Host) CancelJobs(ctx context.Context) error {
	return h.stopProcesses(ctx, jobPrefix, syscall.SIGTERM)
}

func (h *Host) stopProcesses(ctx context.Context, namePrefix string, signal syscall.Signal) error {
	var group errgroup.Group
	for _, name := range h.listDetachedNames() {
		if strings.HasPrefix(name, namePrefix) {
			group.Go(func() error { return h.getDetached(name).stop(ctx, signal) })
		}
	}
	return group.Wait()
}

func (h *Host) listDetachedNames() (names []string) {
	for _, path := range listFiles(h.DataDirectory, ".pid") {
		names = append(names, strings.TrimSuffix(filepath.Base(path), ".pid"))
	}
	return names
}

// listFiles returns the sorted paths in directory that have extension.
func listFiles(directory, extension string) (paths []string) {
	entries, _ := os.ReadDir(directory) // A host that has run no step has no directory.
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == extension {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths
}

func (h *Host) withAdminClient(use func(*admin.Client) error) error {
	client, err := admin.Open(h.Inventory.getClientConfig())
	if err != nil {
		return err
	}
	defer client.Close()
	return use(client)
}
