package escrow

import (
	"cmp"
	"slices"
)

// Reservation is an update that an undecided transaction may commit. Of several with one TransactionID at most one commits,
// depending on the savepoint to which that transaction rolls back.
type Reservation struct {
	TransactionID uint64
	*Update
}

// Verdict says whether an update can be reserved.
type Verdict uint8

// The verdicts.
const (
	// Granted means that the bounds of the update and of all reservations hold, whichever of them commit.
	Granted Verdict = iota
	// Uncertain means that this depends on the outcome of a reservation.
	Uncertain
	// Refused means that the update is outside its bounds, or does not apply, even if no reservation commits.
	Refused
)

// Outcomes summarizes what reservations can make of a row. Decisions only remove outcomes, so a summary that has
// missed some still grants no update wrongly.
type Outcomes struct {
	// Row is the outcome in which no reservation commits.
	Row                        Row
	extremes                   []extreme
	assignedFields, readFields []int
}

// extreme is the value of a field if each transaction moves it as far as it can in one direction.
type extreme struct {
	field     int
	direction Direction
	value     Number
	// bound is the limit of value within which the bounds of all reservations hold.
	bound Bound
}

var directions = [...]Direction{Lower, Upper}

func (o *Outcomes) getExtreme(field int, direction Direction) *extreme {
	index := slices.IndexFunc(o.extremes, func(e extreme) bool { return e.field == field && e.direction == direction })
	if index < 0 {
		index, o.extremes = len(o.extremes), append(o.extremes, extreme{field: field, direction: direction, value: NewNumber(o.Row.fields[field])})
	}
	return &o.extremes[index]
}

// Admit decides on the update of a transaction. It is exact if the summary has no reservation of that transaction.
func (o *Outcomes) Admit(update *Update) Verdict {
	if !o.Row.HasFields(update) {
		return Refused
	}
	verdict := Granted
	for index := range update.Additions {
		addition := &update.Additions[index]
		for _, direction := range directions {
			bound, worstCase := addition.getBound(direction), o.getExtreme(addition.Field, direction)
			if !bound.admits(NewNumber(o.Row.fields[addition.Field]).Add(addition.Delta), direction) {
				return Refused
			}
			if result := worstCase.value.Add(addition.Delta); !bound.admits(result, direction) || !worstCase.bound.admits(result, direction) {
				verdict = Uncertain
			}
		}
	}
	isAssigned := func(field int) bool { return slices.Contains(o.assignedFields, field) }
	if slices.ContainsFunc(update.ReadFields, isAssigned) || slices.ContainsFunc(o.readFields, update.assignsField) {
		return Uncertain
	}
	return verdict
}

// AddReservations modifies its argument. It ignores the late requests of ended transactions for a row that was since replaced.
func (o *Outcomes) AddReservations(reservations ...Reservation) {
	reservations = slices.DeleteFunc(reservations, func(r Reservation) bool { return !o.Row.HasFields(r.Update) })
	slices.SortFunc(reservations, func(a, b Reservation) int { return cmp.Compare(a.TransactionID, b.TransactionID) })
	for start, end := 0, 0; start < len(reservations); start = end {
		changedFields := make([]int, 0, 4)
		for ; end < len(reservations) && reservations[end].TransactionID == reservations[start].TransactionID; end++ {
			for _, addition := range reservations[end].Additions {
				changedFields = appendUnique(changedFields, addition.Field)
			}
			for _, assignment := range reservations[end].Assignments {
				o.assignedFields = appendUnique(o.assignedFields, assignment.Field)
			}
			o.readFields = appendUnique(o.readFields, reservations[end].ReadFields...)
		}
		for _, field := range changedFields {
			for _, direction := range directions {
				o.getExtreme(field, direction).addTransaction(reservations[start:end])
			}
		}
	}
}

func appendUnique(fields []int, added ...int) []int {
	for _, field := range added {
		if !slices.Contains(fields, field) {
			fields = append(fields, field)
		}
	}
	return fields
}

func (e *extreme) addTransaction(reservations []Reservation) {
	delta := e.value.Subtract(e.value)
	for _, reservation := range reservations {
		if addition := reservation.findAddition(e.field); addition != nil && addition.Delta.exceeds(delta, e.direction) {
			delta = addition.Delta
		}
	}
	e.value = e.value.Add(delta)
	for _, reservation := range reservations {
		if addition := reservation.findAddition(e.field); addition != nil {
			// The translation only loosens a bound, so an overflow removes it.
			bound := *addition.getBound(e.direction)
			bound.Limit = bound.Limit.Add(delta.Subtract(addition.Delta))
			e.bound.restrict(bound, e.direction)
		}
	}
}
