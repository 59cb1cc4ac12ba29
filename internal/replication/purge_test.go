package replication_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPurgeRemovesAnEntryThatOnlyAReaderKnowsToBeCommitted(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		const command, logDirectory = "erased value", "/log"
		leader, followers := c.findLeaderMachine(1), c.listFollowers(1)
		c.isolate(followers[1], true, true)
		position, _, err := getReplica(leader, 1).Propose(t.Context(), []byte(command))
		require.NoError(t, err)
		c.isolate(leader, true, true)
		require.True(t, getReplica(followers[0], 1).TryApply(position))

		time.AfterFunc(time.Second, c.network.Heal)
		require.NoError(t, followers[0].process.Load().host.PurgeLog(t.Context()))
		files := followers[0].disk.files
		names, err := files.List(logDirectory)
		require.NoError(t, err)
		require.NotEmpty(t, names)
		for _, name := range names {
			file, err := files.Open(files.PathJoin(logDirectory, name))
			require.NoError(t, err)
			content, err := io.ReadAll(file)
			require.NoError(t, errors.Join(err, file.Close()))
			require.NotContains(t, string(content), command)
		}
	})
}
