package intents

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
)

func TestReaderSearchesOnlySpilledIntentsThatMayConcernIt(t *testing.T) {
	limits := DefaultLimits
	limits.TransactionBytes, limits.CommandKeys = 0, 50*stepShare
	g := newTestGroup(t, limits)
	buildOrderKey := func(customerID, orderID int) []byte {
		return encoding.KeyColumn{Type: types.Int8}.Append(buildKey(1, customerID), types.NewInt(int64(orderID)))
	}
	var writes []storepb.Write
	for customerID := 100; customerID < 300; customerID += 2 {
		writes = append(writes, newPut(buildOrderKey(customerID, 1), "order"))
	}
	require.Nil(t, g.applyPrepare(buildPrepare(1, 1, append(writes, newPut(buildKey(2, 7), "customer"))...)))
	needsDisk := func(start, end []byte) bool {
		overlay := Overlay{Viewer: Viewer{Header: &readwire.Header{TransactionID: 1, Sequence: 1}}}
		overlay.Reset(&readwire.Item{Start: start, End: end})
		return overlay.CollectFromMemory(g.table, 1)
	}
	checkCustomers := func(firstUnresolvedID int) {
		for customerID := 90; customerID < 310; customerID++ {
			expected, prefix := customerID >= firstUnresolvedID && customerID < 300 && customerID%2 == 0, buildKey(1, customerID)
			assert.Equal(t, expected, needsDisk(buildOrderKey(customerID, 1), nil), customerID)
			assert.Equal(t, expected, needsDisk(prefix, buildOrderKey(customerID, 9)), customerID)
			assert.False(t, needsDisk(buildOrderKey(customerID, 2), nil), customerID)
		}
	}
	checkCustomers(100)
	assert.False(t, needsDisk(buildKey(1, 0), buildOrderKey(100, 1)))
	assert.True(t, needsDisk(buildKey(1, 0), buildKey(1, 101)))
	assert.True(t, needsDisk(buildOrderKey(298, 1), buildKey(1, 400)))
	assert.False(t, needsDisk(buildOrderKey(298, 2), buildKey(1, 400)))
	assert.True(t, needsDisk(buildKey(2, 7), nil))
	assert.True(t, needsDisk(buildKey(2, 7), append(buildKey(2, 7), 0xff)))

	require.False(t, g.applyResolveStep(1, 10, true))
	checkCustomers(200)
	// A restart loses the filter.
	g.restart()
	assert.True(t, needsDisk(buildOrderKey(200, 1), nil))
}
