package admin

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
)

func TestReadingStepFailsWithoutMeta(t *testing.T) {
	t.Parallel()
	client, err := Open(transport.Config{MetaAddresses: []string{clustertest.ReserveAddress(t)}})
	require.NoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 4*metaTimeout)
	defer cancel()
	require.Error(t, client.runWithKVClient(ctx, func(*kv.Client) error { return nil }))
	require.NoError(t, ctx.Err(), "only the test's timeout has ended the step")
}
