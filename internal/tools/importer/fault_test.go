package importer

import (
	"os"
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

func TestImportRestartsWithoutLostStore(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{MetaCount: 1})
	f := newFixture(t, c, notesDefinition)
	f.options.ConnectionCount = 1
	input, err := f.scanContents(formatRows(0, 100), formatRows(100, 200))
	require.NoError(t, err)
	interceptPart(input, 1, func() error {
		c.Stores[0].Kill()
		return nil
	})
	result, err := Run(t.Context(), f.options, input)
	require.NoError(t, err)
	require.Positive(t, result.RetryCount)
	f.expectRows(200)
}
