package invariant

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestGetReturnsTheValueAtATimestamp(t *testing.T) {
	fact := RequiredIndex(1)
	Record(fact, 5, 50)
	Record(fact, 8, 80)
	Record(fact, 5, 51)
	for timestamp, expected := range map[uint64]uint64{4: 0, 5: 50, 7: 50, 8: 80, Now: 80} {
		assert.Equal(t, expected, Get(fact, timestamp), timestamp)
	}
	assert.Zero(t, Get(RequiredIndex(2), Now))
}

func TestDisagreementPanics(t *testing.T) {
	fact := Fact{Kind: "outcome", IDs: [3]uint64{1}}
	CheckAgreement("I6", fact, "committed")
	CheckAgreement("I6", fact, "committed")
	assert.PanicsWithValue(t, "invariant I6 is violated: the outcome [1 0 0] is both committed and aborted", func() { CheckAgreement("I6", fact, "aborted") })
}
