// Package history records what the clients of a fault run sent and received, and checks that
// record against the promises P1 to P5.
//
// The data that it knows is a set of streams. A stream has a version, and each committed
// transaction raises the version of some streams by one. A read observes versions. All times come
// from one monotonic clock in the client process, so no check depends on a server's clock.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
)

// Promise names what a violation breaks.
type Promise string

// The promises, and the two demands on top of them.
const (
	Snapshot     Promise = "P1 snapshot"
	Completeness Promise = "P2 completeness"
	Order        Promise = "P3 order"
	Memory       Promise = "P4 memory"
	Durability   Promise = "P5 durability"
	// Progress demands that every kind of request succeeds once all faults have ended.
	Progress Promise = "progress"
	// Stability demands that no process crashes and no client gets an undocumented error.
	Stability Promise = "stability"
)

// Violation is evidence that a promise was broken.
type Violation struct {
	Promise     Promise `json:"promise"`
	Description string  `json:"description"`
}

func (v Violation) Error() string { return fmt.Sprintf("%s: %s", v.Promise, v.Description) }

// Outcome is what a client learned about its request.
type Outcome string

// The outcomes.
const (
	Succeeded Outcome = "succeeded"
	// Failed requests must have no effect.
	Failed Outcome = "failed"
	// Unknown requests may take effect at any later time.
	Unknown Outcome = "unknown"
)

// Versions maps stream IDs to versions.
type Versions map[int64]int64

// AnyVersion stands for the version of an increment whose answer never arrived.
const AnyVersion = -1

// Event is one statement or transaction of a client, or one fault.
type Event struct {
	Client string `json:"client"`
	// Action names the kind of request, and Detail its parameters.
	Action  string `json:"action"`
	Detail  string `json:"detail,omitempty"`
	Gateway int    `json:"gateway"`
	// Start precedes the first byte sent, and End follows the last byte received.
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
	// CommitStart precedes the request that can commit the event's writes.
	CommitStart time.Duration `json:"commit_start_ns,omitempty"`
	Outcome     Outcome       `json:"outcome"`
	SQLState    string        `json:"sqlstate,omitempty"`
	Error       string        `json:"error,omitempty"`
	RowCount    int64         `json:"row_count,omitempty"`

	// Read holds what one snapshot showed, even if the event then failed.
	Read    Versions `json:"read,omitempty"`
	Written Versions `json:"written,omitempty"`
	// Locked holds the versions that the event read with FOR UPDATE and did not write.
	Locked Versions `json:"locked,omitempty"`
	// Claim is the event's attempt to insert a unique key, and Claims all that a read found.
	Claim  *Claim  `json:"claim,omitempty"`
	Claims []Claim `json:"claims,omitempty"`
	// IsFinal marks the reads after all faults and writes have ended.
	IsFinal bool `json:"final,omitempty"`
	// Violations are those that the event's own rows prove.
	Violations []Violation `json:"violations,omitempty"`
}

// Claim is a row with a unique Name. No two attempts use the same ID.
type Claim struct {
	ID   int64 `json:"id"`
	Name int64 `json:"name"`
}

func (e *Event) String() string {
	return fmt.Sprintf("%s %s(%s) on gateway %d from %s to %s, %s %s", e.Client, e.Action, e.Detail, e.Gateway,
		e.Start.Round(time.Microsecond), e.End.Round(time.Microsecond), e.Outcome, e.SQLState)
}

// AddViolation attaches a violation to the event.
func (e *Event) AddViolation(promise Promise, description string) {
	e.Violations = append(e.Violations, Violation{Promise: promise, Description: description})
}

// Observe records a version that the event's snapshot showed.
func (e *Event) Observe(stream, version int64) {
	if e.Read == nil {
		e.Read = Versions{}
	}
	if earlier, ok := e.Read[stream]; ok && earlier != version {
		e.AddViolation(Snapshot, fmt.Sprintf("one snapshot shows stream %d at versions %d and %d", stream, earlier, version))
	}
	e.Read[stream] = version
}

// History is a list of events. It is safe for concurrent use.
type History struct {
	// StartTime is the zero of the events' times.
	StartTime time.Time
	mutex     sync.Mutex
	events    []*Event
}

// New returns an empty history that starts now.
func New() *History { return &History{StartTime: time.Now()} }

// GetTime returns the time on the history's clock.
func (h *History) GetTime() time.Duration { return time.Since(h.StartTime) }

// Add ends an event now and appends it. The event must not change afterwards.
func (h *History) Add(event *Event) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	event.End = h.GetTime()
	h.events = append(h.events, event)
}

// GetEvents returns the events so far, in ascending End.
func (h *History) GetEvents() []*Event {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.events[:len(h.events):len(h.events)]
}

// WriteFile saves the events as one JSON object per line.
func (h *History) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriter(file)
	encoder := json.NewEncoder(buffer)
	for _, event := range h.GetEvents() {
		err = encoder.Encode(event)
		if err != nil {
			break
		}
	}
	return errors.Join(err, buffer.Flush(), file.Close())
}
