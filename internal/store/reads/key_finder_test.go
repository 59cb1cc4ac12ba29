package reads

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/store/widerows"
)

func TestLockOfWideSettledRowTakesTheBudget(t *testing.T) {
	content := make([]byte, 2*widerows.MinBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	f := newFixture(t, fixtureOptions{rowCount: 2, rowsPerFile: 2, getText: func(int) string { return string(content) }, pageCacheBytes: 16 << 20})
	stepCount := 0
	f.service.config.WideRows = widerows.NewBudget(widerows.MinBytes, func(int64) bool {
		stepCount++
		return true
	})
	value, _, err := f.service.FindSettledKey(f.group.GetList(), buildKey(1), true, true)
	require.NoError(t, err)
	require.Greater(t, len(value), len(content))
	require.Equal(t, 1, stepCount)
	_, _, err = f.service.FindSettledKey(f.group.GetList(), buildKey(1), true, false)
	require.ErrorIs(t, err, ErrWouldBlock)
}
