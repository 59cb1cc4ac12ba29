// Package clustertest starts real Ordex clusters and PostgreSQL servers for tests.
package clustertest

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ordex.invalid/ordex.git/internal/testing/postgres"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const startTimeout = 2 * time.Minute

// Start starts a cluster that ends with the test, and fails the test if a process crashes.
// Binary and DataDirectory default to a fresh build and a temporary directory.
func Start(t testing.TB, options cluster.Options) *cluster.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = BuildBinary(t)
	}
	if options.DataDirectory == "" {
		options.DataDirectory = t.TempDir()
	}
	if options.CoreCount == 0 {
		options.CoreCount = 4
	}
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	c, err := cluster.Start(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if err := c.GetCrashError(); err != nil {
			t.Error(err)
		}
		c.Kill()
	})
	return c
}

// StartPostgres starts a PostgreSQL server that ends with the test. It skips the test if
// PostgreSQL is not installed, except in CI, where .ci/run installs it.
func StartPostgres(t testing.TB, settings ...string) *postgres.Server {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	server, err := postgres.Start(ctx, postgres.Options{Settings: append([]string{"fsync=off"}, settings...)})
	if errors.Is(err, postgres.ErrNotInstalled) && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	require.NoError(t, err)
	t.Cleanup(server.Stop)
	return server
}

// ReserveAddress returns a loopback address that no other test or outgoing connection takes
// until the test ends, even while nothing listens on it.
func ReserveAddress(t testing.TB) string {
	t.Helper()
	var ports cluster.Ports
	t.Cleanup(ports.Release)
	address, err := ports.ReserveFreeAddress()
	require.NoError(t, err)
	return address
}

// BuildBinary builds the ordex binary, once per test process, and returns its path.
func BuildBinary(t testing.TB) string {
	t.Helper()
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}

// GetModuleDirectory returns the directory of go.mod.
func GetModuleDirectory() (string, error) {
	output, err := exec.Command("go", "env", "GOMOD").Output()
	return filepath.Dir(strings.TrimSpace(string(output))), err
}

// All test packages share one output file, so only the first of them runs the linker.
var buildOnce = sync.OnceValues(func() (string, error) {
	moduleDirectory, err := GetModuleDirectory()
	if err != nil {
		return "", err
	}
	if err := registerSources(moduleDirectory); err != nil {
		return "", err
	}
	outputDirectory := filepath.Join(moduleDirectory, "bin", "test")
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return "", err
	}
	lockFile, err := os.Open(outputDirectory)
	if err != nil {
		return "", err
	}
	defer lockFile.Close()
	if err := unix.Flock(int(lockFile.Fd()), unix.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(outputDirectory, "ordex")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", path, "./cmd/ordex")
	build.Dir = moduleDirectory
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

// registerSources reads the source directories. `go test` records that access, and so discards
// a cached result when the binary's sources change although the test does not import them.
func registerSources(moduleDirectory string) error {
	var err error
	for _, name := range []string{"cmd", "internal"} {
		err = errors.Join(err, filepath.WalkDir(filepath.Join(moduleDirectory, name), func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
	return err
}
