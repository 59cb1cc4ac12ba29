package escrow

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/decimal"
)

func admitUpdate(row Row, update *Update, reservations []Reservation) Verdict {
	outcomes := Outcomes{Row: row}
	outcomes.AddReservations(reservations...)
	return outcomes.Admit(update)
}

// integerUpdate is an addition with inclusive bounds.
type integerUpdate struct{ delta, least, greatest int64 }

// holdsForAllOutcomes reports whether each of committed keeps its bounds, whichever update each of the undecided transactions commits, if any.
func holdsForAllOutcomes(value int64, committed []integerUpdate, undecided [][]integerUpdate) bool {
	if len(undecided) == 0 {
		isValid := true
		for _, update := range committed {
			isValid = isValid && update.least <= value && value <= update.greatest
		}
		return isValid
	}
	isValid := holdsForAllOutcomes(value, committed, undecided[1:])
	for _, update := range undecided[0] {
		isValid = isValid && holdsForAllOutcomes(value+update.delta, append(committed, update), undecided[1:])
	}
	return isValid
}

func TestAdmitMatchesAnEnumerationOfOutcomes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		isDecimal, value := rapid.Bool().Draw(t, "isDecimal"), rapid.Int64Range(0, 10).Draw(t, "value")
		newNumber := func(number int64) Number {
			if isDecimal {
				return NewNumber(types.NewBytes(decimal.FromInt(number, 2)))
			}
			return NewNumber(types.NewInt(number))
		}
		drawBound := func(limit int64, direction Direction) Bound {
			if rapid.Bool().Draw(t, "isExclusive") {
				return Bound{newNumber(limit + int64(direction)), true}
			}
			return Bound{Limit: newNumber(limit)}
		}
		row := ParseRow(newNumber(value).AppendPacked([]byte{1}))
		var granted [4][]integerUpdate
		var reservations []Reservation
		for range 12 {
			id := rapid.IntRange(0, len(granted)-1).Draw(t, "id")
			drawn := integerUpdate{rapid.Int64Range(-3, 3).Draw(t, "delta"), rapid.Int64Range(-4, 2).Draw(t, "least"), rapid.Int64Range(8, 14).Draw(t, "greatest")}
			update, err := Decode((&Update{Additions: []Addition{{0, newNumber(drawn.delta), drawBound(drawn.least, Lower), drawBound(drawn.greatest, Upper)}}}).Encode())
			require.NoError(t, err)
			others, expected := granted, Uncertain
			if others[id] = nil; holdsForAllOutcomes(value+drawn.delta, []integerUpdate{drawn}, others[:]) {
				expected = Granted
			} else if !holdsForAllOutcomes(value+drawn.delta, []integerUpdate{drawn}, nil) {
				expected = Refused
			}
			var otherReservations []Reservation
			for _, reservation := range reservations {
				if reservation.TransactionID != uint64(id) {
					otherReservations = append(otherReservations, reservation)
				}
			}
			require.Equal(t, expected, admitUpdate(row, update, otherReservations))
			if expected == Granted {
				granted[id], reservations = append(granted[id], drawn), append(reservations, Reservation{uint64(id), update})
			}
		}
	})
}

func TestOverflowIsNeverGranted(t *testing.T) {
	increment := &Update{Additions: []Addition{{Delta: NewNumber(types.NewInt(math.MaxInt64 / 2))}}}
	row := ParseRow(types.NewInt(2).AppendPacked([]byte{1}))
	require.Equal(t, Granted, admitUpdate(row, increment, nil))
	require.Equal(t, Uncertain, admitUpdate(row, increment, []Reservation{{1, increment}}))
	require.True(t, row.Apply(increment))
	require.Equal(t, Refused, admitUpdate(row, increment, nil))
	require.Nil(t, Combine(increment, Combine(increment, increment)))
}

func TestDecodeRefusesTruncatedUpdates(t *testing.T) {
	one := NewNumber(types.NewInt(1000))
	encoded := (&Update{[]Addition{{1, one, Bound{one, true}, Bound{}}}, []Assignment{{2, types.Null}}, []int{3}}).Encode()
	decoded, err := Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, encoded, decoded.Encode())
	for length := range encoded {
		_, err := Decode(encoded[:length])
		require.ErrorIs(t, err, ErrMalformed)
	}
}

// After a change of leader, only the prepared total may be left of a transaction's reservations.
func TestCombineKeepsTheBoundsOfEarlierStatements(t *testing.T) {
	newUpdate := func(delta int64, least Bound) *Update {
		return &Update{Additions: []Addition{{Delta: NewNumber(types.NewInt(delta)), Min: least}}}
	}
	row, takeFour := ParseRow(types.NewInt(5).AppendPacked([]byte{1})), newUpdate(-4, Bound{Limit: NewNumber(types.NewInt(0))})
	total := Combine(takeFour, newUpdate(3, Bound{}))
	require.Equal(t, Granted, admitUpdate(row, total, nil))
	require.Equal(t, Granted, admitUpdate(row, newUpdate(-1, Bound{}), []Reservation{{1, total}}))
	require.Equal(t, Uncertain, admitUpdate(row, newUpdate(-2, Bound{}), []Reservation{{1, total}}))
	wholeRange := Bound{Limit: NewNumber(types.NewInt(math.MinInt64))}
	require.Equal(t, Granted, admitUpdate(row, Combine(newUpdate(-1, wholeRange), newUpdate(-1, wholeRange)), nil))
}

func TestRebaseOmitsTheScaleOfLaterUpdates(t *testing.T) {
	parse := func(text string) types.Datum {
		number, err := decimal.Parse(text)
		require.NoError(t, err)
		return types.NewBytes(number)
	}
	newRow := func(text string) Row { return Row{fields: []types.Datum{parse(text)}} }
	newUpdate := func(text string) *Update { return &Update{Additions: []Addition{{Delta: Number{parse(text)}}}} }
	// The transaction adds 1.0 to 10, and then 0.125.
	for committed, expected := range map[string]string{"11.125": "11.0", "13.125": "13.0", "11.375": "11.25", "13.1250": "13.0000"} {
		rebased := newRow("11.0").Rebase(newUpdate("1.0"), newRow(committed), newUpdate("1.125"))
		require.Equal(t, expected, decimal.Number(rebased.fields[0].Bytes()).String())
	}
}
