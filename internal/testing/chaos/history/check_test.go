package history

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newRead(start, end time.Duration, versions Versions) *Event {
	return &Event{Start: start, End: end, Outcome: Succeeded, Read: versions}
}

func newWrite(start, end time.Duration, outcome Outcome, versions Versions) *Event {
	return &Event{Start: start, CommitStart: start, End: end, Outcome: outcome, Written: versions}
}

func newClaim(id, name int64, outcome Outcome, sqlState string) *Event {
	return &Event{Outcome: outcome, SQLState: sqlState, Claim: &Claim{ID: id, Name: name}}
}

func TestCheck(t *testing.T) {
	first := Versions{1: 1}
	for name, test := range map[string]struct {
		events  []*Event
		promise Promise
		message string
	}{
		"concurrent reads see either version": {events: []*Event{newWrite(1, 9, Succeeded, first), newRead(2, 5, first), newRead(3, 6, Versions{1: 0})}},
		"an unknown write commits late":       {events: []*Event{newWrite(1, 2, Unknown, first), newRead(3, 4, Versions{1: 0}), newRead(5, 6, first)}},
		"an unknown increment":                {events: []*Event{newWrite(1, 2, Unknown, Versions{1: AnyVersion}), newRead(3, 4, first), newRead(5, 6, first)}},
		"one winner of a name": {events: []*Event{
			newClaim(1, 7, Unknown, ""), newClaim(2, 7, Failed, "23505"), newClaim(3, 8, Unknown, ""), {Claims: []Claim{{1, 7}}},
		}},

		"stale read":         {[]*Event{newWrite(1, 2, Succeeded, first), newRead(3, 4, Versions{1: 0})}, Snapshot, "was read at version 0"},
		"read goes back":     {[]*Event{newWrite(1, 2, Unknown, first), newRead(3, 4, first), newRead(5, 6, Versions{1: 0})}, Snapshot, "was read at version 0"},
		"dirty read":         {[]*Event{newRead(1, 2, first), newWrite(3, 4, Succeeded, first)}, Snapshot, "no client had committed"},
		"false failure":      {[]*Event{newWrite(1, 2, Failed, first), newRead(3, 4, first)}, Snapshot, "no client had committed"},
		"repeated increment": {[]*Event{newWrite(1, 2, Unknown, Versions{1: AnyVersion}), newRead(3, 4, first), newRead(5, 6, Versions{1: 2})}, Snapshot, "version 2"},
		"half a transaction": {[]*Event{newWrite(1, 9, Succeeded, Versions{1: 1, 2: 1}), newRead(2, 3, Versions{1: 1, 2: 0})}, Snapshot, "but not to stream 2"},
		"commit order": {[]*Event{
			newWrite(2, 3, Succeeded, first), newWrite(4, 5, Succeeded, Versions{2: 1}), newRead(1, 6, Versions{1: 0, 2: 1}),
		}, Snapshot, "but not the earlier"},
		"long fork": {[]*Event{
			newWrite(1, 9, Succeeded, first), newWrite(1, 9, Succeeded, Versions{2: 1}),
			newRead(2, 5, Versions{1: 1, 2: 0}), newRead(2, 5, Versions{1: 0, 2: 1}),
		}, Snapshot, "streams [1 2]"},
		"ignored lock": {[]*Event{
			newWrite(2, 3, Succeeded, first), {Start: 1, CommitStart: 4, End: 5, Outcome: Succeeded, Locked: Versions{1: 0}},
		}, Snapshot, "did not exclude"},
		"write skew": {[]*Event{
			newWrite(1, 9, Succeeded, first), {Start: 1, End: 9, Outcome: Succeeded, Locked: Versions{1: 0}, Written: Versions{2: 1}},
			newRead(2, 3, Versions{1: 1, 2: 0}),
		}, Snapshot, "over its lock"},
		"lost update": {[]*Event{newWrite(1, 3, Succeeded, first), newWrite(2, 4, Succeeded, first)}, Snapshot, "already committed"},
		"lost commit": {[]*Event{newWrite(1, 2, Succeeded, first), newWrite(3, 4, Succeeded, first)}, Durability, "already committed"},
		"lost at the end": {[]*Event{
			newWrite(1, 2, Succeeded, first), {Start: 3, End: 4, Read: Versions{1: 0}, IsFinal: true},
		}, Durability, "was read at version 0"},
		"lost claim":      {[]*Event{newClaim(1, 7, Succeeded, ""), {Claims: []Claim{}}}, Durability, "is absent"},
		"failed claim":    {[]*Event{newClaim(1, 7, Failed, "40001"), {Claims: []Claim{{1, 7}}}}, Snapshot, "although its insert failed"},
		"false duplicate": {[]*Event{newClaim(1, 7, Failed, "23505"), {Claims: []Claim{}}}, Snapshot, "does not exist"},
		"duplicate name": {[]*Event{
			newClaim(1, 7, Succeeded, ""), newClaim(2, 7, Succeeded, ""), {Claims: []Claim{{1, 7}, {2, 7}}},
		}, Snapshot, "has two rows"},
	} {
		t.Run(name, func(t *testing.T) {
			slices.SortStableFunc(test.events, func(a, b *Event) int { return cmp.Compare(a.End, b.End) })
			violations := Check(test.events)
			if test.promise == "" {
				require.Empty(t, violations)
				return
			}
			require.Len(t, violations, 1)
			require.Equal(t, test.promise, violations[0].Promise)
			require.Contains(t, violations[0].Description, test.message)
		})
	}
}
