package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckAndStatusSkipLockOfSequence(t *testing.T) {
	f := newFixture(t)
	f.execute("CREATE SEQUENCE numbers")
	f.execute("BEGIN; ALTER SEQUENCE numbers RESTART")
	f.requireIntact()
	require.Len(t, f.getStatus().Tables, 1)
}
