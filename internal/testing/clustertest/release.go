package clustertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The released commits, by their cluster versions.
const (
	Version1Commit = "cdcf252"
	Version2Commit = "d01c3c0"
	Version3Commit = "923b2079"
	Version4Commit = "f912c521"
)

// BuildRelease builds the ordex binary of a commit, and returns its path. Outside CI it skips the test if the history lacks that commit.
func BuildRelease(t testing.TB, commit string) string {
	t.Helper()
	moduleDirectory, err := GetModuleDirectory()
	require.NoError(t, err)
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil && os.Getenv("CI") == "" {
		t.Skipf("the git history lacks the commit %s", commit)
	}
	// A fixed source path lets the build cache serve later runs.
	directory := filepath.Join(moduleDirectory, "bin", "test", commit)
	require.NoError(t, os.MkdirAll(directory, 0o755))
	lockFile, err := os.Open(directory)
	require.NoError(t, err)
	defer lockFile.Close()
	require.NoError(t, unix.Flock(int(lockFile.Fd()), unix.LOCK_EX))
	for _, arguments := range [][]string{
		{"git", "-C", moduleDirectory, "archive", "--output", filepath.Join(directory, "source.tar"), commit},
		{"tar", "-xf", "source.tar"},
		{"go", "build", "-buildvcs=false", "-o", "ordex", "./cmd/ordex"},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%v: %s", arguments, output)
	}
	return filepath.Join(directory, "ordex")
}
