package frameworks

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// toolsDirectory is where scripts/tools.sh installs packages from conda-forge and npm.
var toolsDirectory = filepath.Join(os.TempDir(), "ordex-tools-"+strconv.Itoa(os.Geteuid()))

type language struct {
	// name is the directory of the language's stacks in testdata.
	name         string
	defaultStack string
	// prepareCommand returns the command that runs a program, whose files have been copied to workingDirectory.
	prepareCommand func(t *testing.T, sourceDirectory, workingDirectory string) []string
}

var languages = []language{
	{"python", "django", preparePython},
	{"ruby", "activerecord", prepareRuby},
	{"javascript", "drizzle", prepareJavaScript},
	{"go", "gorm", prepareGo},
	{"shops", "vendure", prepareShop},
}

func preparePython(t *testing.T, _, _ string) []string {
	return []string{getInstalledPath(t, toolsDirectory, "stacks/bin/python"), "main.py"}
}

func prepareRuby(t *testing.T, _, _ string) []string {
	return []string{getInstalledPath(t, "/usr/bin", "ruby"), "main.rb"}
}

func prepareJavaScript(t *testing.T, _, workingDirectory string) []string {
	return prepareNode(t, "node", workingDirectory, "main.mjs")
}

// A shop is a whole application, with packages of its own.
func prepareShop(t *testing.T, sourceDirectory, workingDirectory string) []string {
	environment := []string{"env", "VENDURE_DISABLE_TELEMETRY=true", "MEDUSA_DISABLE_TELEMETRY=true", "XDG_CONFIG_HOME=" + workingDirectory}
	return append(environment, prepareNode(t, filepath.Base(sourceDirectory), workingDirectory, "main.js")...)
}

func prepareNode(t *testing.T, installationName, workingDirectory, fileName string) []string {
	// Imports of ES modules ignore NODE_PATH.
	require.NoError(t, os.Symlink(getInstalledPath(t, toolsDirectory, installationName+"/node_modules"), filepath.Join(workingDirectory, "node_modules")))
	return []string{getInstalledPath(t, toolsDirectory, "stacks/bin/node"), fileName}
}

// The Go programs are a module of their own, so their dependencies are not those of Ordex.
func prepareGo(t *testing.T, sourceDirectory, workingDirectory string) []string {
	path := filepath.Join(workingDirectory, "program")
	build := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", path, ".")
	build.Dir = sourceDirectory
	output, err := build.CombinedOutput()
	require.NoError(t, err, "go build:\n%s", output)
	return []string{path}
}

// getInstalledPath joins directory and name. If that path does not exist, the test is skipped, except in CI.
func getInstalledPath(t *testing.T, directory, name string) string {
	path := filepath.Join(directory, name)
	if _, err := os.Stat(path); err != nil {
		require.Empty(t, os.Getenv("CI"), "%v: run scripts/test", err)
		t.Skipf("%v: run scripts/test", err)
	}
	return path
}
