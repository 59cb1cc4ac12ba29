package frameworks

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const programTimeout = 5 * time.Minute

var allStacksFlag = flag.Bool("all-stacks", false, "run every stack, not only one per language")

func TestStacks(t *testing.T) {
	for _, language := range languages {
		mainFiles, err := filepath.Glob(filepath.Join("testdata", language.name, "*", "main.*"))
		require.NoError(t, err)
		for _, mainFile := range mainFiles {
			sourceDirectory := filepath.Dir(mainFile)
			stackName := filepath.Base(sourceDirectory)
			t.Run(stackName, func(t *testing.T) {
				if !*allStacksFlag && stackName != language.defaultStack {
					t.Skip("runs with -all-stacks")
				}
				t.Parallel()
				compareOutputs(t, language, sourceDirectory)
			})
		}
	}
}

func compareOutputs(t *testing.T, language language, sourceDirectory string) {
	expected := runProgram(t, language, sourceDirectory, "PostgreSQL", clustertest.StartPostgres(t).DSN)
	require.NotEmpty(t, expected)
	t.Log(expected)
	ordex := clustertest.Start(t, cluster.Options{MetaCount: 1})
	require.Equal(t, expected, runProgram(t, language, sourceDirectory, "Ordex", ordex.DSNs[0]))
}

// runProgram returns the standard output of the program in sourceDirectory.
func runProgram(t *testing.T, language language, sourceDirectory, serverName, dsn string) string {
	workingDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(workingDirectory, os.DirFS(sourceDirectory)))
	arguments := language.prepareCommand(t, sourceDirectory, workingDirectory)

	ctx, cancel := context.WithTimeout(t.Context(), programTimeout)
	defer cancel()
	var standardError strings.Builder
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir = workingDirectory
	command.Env = append(os.Environ(), "DATABASE_URL="+dsn)
	command.Stderr = &standardError
	output, err := command.Output()
	require.NoError(t, err, "the program failed on %s:\n%s\n%s", serverName, output, &standardError)
	return string(output)
}
