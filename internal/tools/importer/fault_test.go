package importer

import (
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// Each fault strikes when the first of two parts has been sent.
func TestImportSurvivesLossOfRuns(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	editRuns := func(edit func(content []byte) []byte) {
		for _, path := range listRunFiles(t, c) {
			if content, err := os.ReadFile(path); err == nil && len(content) > 0 {
				require.NoError(t, os.WriteFile(path, edit(content), 0o600))
			}
		}
	}
	restart := func(processes []*cluster.Process, whileStopped func()) {
		for _, process := range processes {
			process.Kill()
		}
		whileStopped()
		require.NoError(t, c.StartProcesses(t.Context()))
	}
	for _, test := range []struct {
		name                 string
		injectFault          func()
		expectedAttemptCount int
	}{
		{"restart", func() { restart(c.GetProcesses(), func() {}) }, 1},
		{"torn_write", func() {
			restart(c.Stores, func() { editRuns(func(content []byte) []byte { return content[:len(content)-1] }) })
		}, 2},
		{"bit_flip", func() {
			editRuns(func(content []byte) []byte {
				content[len(content)-1] ^= 1
				return content
			})
		}, 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t, c, notesDefinition)
			f.options.ConnectionCount = 1
			input, err := f.scanContents(formatRows(0, 1000), formatRows(1000, 2000))
			require.NoError(t, err)
			var attemptCounts [2]int
			for index := range attemptCounts {
				interceptPart(input, index, func() error {
					attemptCounts[index]++
					if attemptCounts == [2]int{1, 1} {
						test.injectFault()
					}
					return nil
				})
			}
			_, err = Run(t.Context(), f.options, input)
			require.NoError(t, err)
			require.Equal(t, test.expectedAttemptCount, attemptCounts[0])
			f.Client = sqltest.Connect(t, c.DSNs[0])
			f.expectRows(2000)
		})
	}
}

// All imports have sent their first part when a store stops for good.
func TestImportFinishesWithoutLostStore(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{MetaCount: 1})
	const definition = notesDefinition + "; ALTER TABLE @ ADD extra "
	tests := map[string]struct {
		extraColumn    string
		changesInput   bool
		expectsRestart bool
	}{
		"repeatable":     {extraColumn: "int DEFAULT 1"},
		"random_default": {extraColumn: "uuid; ALTER TABLE @ ALTER extra SET DEFAULT gen_random_uuid()", expectsRestart: true},
		"changed_input":  {extraColumn: "int", changesInput: true, expectsRestart: true},
	}
	var started, finished sync.WaitGroup
	started.Add(len(tests))
	killStore := sync.OnceFunc(func() {
		started.Wait()
		c.Stores[0].Kill()
	})
	for name, test := range tests {
		finished.Go(func() {
			t.Run(name, func(t *testing.T) {
				reportStart := sync.OnceFunc(started.Done)
				defer reportStart()
				f := newFixture(t, c, definition+test.extraColumn)
				f.options.ConnectionCount, f.options.Columns = 1, []string{"id", "note", "category"}
				input, err := f.scanContents(formatRows(0, 100), formatRows(100, 200))
				require.NoError(t, err)
				input.GetShard = func(int) Input { return input }
				finalPart := input.Parts[0]
				if test.changesInput {
					other, err := f.scanContents(formatRows(200, 300))
					require.NoError(t, err)
					input.Parts[0] = other.Parts[0]
				}
				interceptPart(input, 1, func() error {
					reportStart()
					killStore()
					input.Parts[0] = finalPart
					return nil
				})
				result, err := Run(t.Context(), f.options, input)
				require.NoError(t, err)
				require.Equal(t, test.expectsRestart, result.RetryCount > 0)
				require.EqualValues(t, 200, result.RowCount)
				f.expectRows(200)
			})
		})
	}
	finished.Wait()
}
