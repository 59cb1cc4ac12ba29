package chaos

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/chaos/history"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
)

func TestChecksAcceptPostgres(t *testing.T) {
	t.Parallel()
	dsn := clustertest.StartPostgres(t).DSN
	result, err := Run(t.Context(), RunOptions{Seed: 1, Duration: 4 * time.Second, Directory: t.TempDir(), DSNs: []string{dsn, dsn}})
	require.NoError(t, err)
	require.Empty(t, result.Violations)
	require.Positive(t, result.Actions[advanceAction.name][history.Succeeded])
}

// TestShortCampaign is the set of fault runs that CI repeats. `ordex chaos` runs longer ones.
func TestShortCampaign(t *testing.T) {
	t.Parallel()
	result, err := RunCampaign(t.Context(), CampaignOptions{
		RunOptions: RunOptions{Seed: 1, Duration: 15 * time.Second, Directory: t.TempDir(), Binary: clustertest.BuildBinary(t)},
		RunCount:   3, ParallelCount: max(1, runtime.GOMAXPROCS(0)/8), Output: t.Output(),
	})
	require.NoError(t, err)
	require.Empty(t, result.FailedSeeds)
	require.Equal(t, 3, result.RunCount)
	require.Positive(t, result.MoveCount)
	require.Positive(t, result.PlanChangeCount)
}

func TestRunWithProductionSync(t *testing.T) {
	t.Parallel()
	result, err := Run(t.Context(), RunOptions{
		Seed: 4, Duration: 15 * time.Second, Directory: t.TempDir(), Binary: clustertest.BuildBinary(t), UsesProductionSync: true,
	})
	require.NoError(t, err)
	t.Log(result)
	require.Empty(t, result.Violations)
}

func TestServiceContinuesWithAHealthyMajority(t *testing.T) {
	t.Parallel()
	for _, kind := range outageKinds {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			result, err := Run(t.Context(), RunOptions{
				Seed: 1, Duration: time.Millisecond, Directory: t.TempDir(), Binary: clustertest.BuildBinary(t), StoreCount: 3, Faults: []string{kind.name},
			})
			require.NoError(t, err)
			t.Log(result)
			require.Empty(t, result.Violations)
			require.Equal(t, kind.name, result.OutageFault)
		})
	}
}
