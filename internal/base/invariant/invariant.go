// Package invariant asserts the invariants of docs/architecture.md in builds with the tag "invariants".
//
// Every use is inside `if invariant.Enabled` or `if invariant.IsShared()`, so other builds type-check it and emit no code.
// Most invariants relate several nodes. The simulation runs those in one process, where they share facts.
package invariant

import (
	"fmt"
	"math"
	"sort"
	"sync"
)

// Check panics unless isKept. name is that of the invariant, such as "I7".
func Check(isKept bool, name, format string, arguments ...any) {
	if !isKept {
		panic(fmt.Sprintf("invariant %s is violated: %s", name, fmt.Sprintf(format, arguments...)))
	}
}

// Fact identifies something that several nodes know.
type Fact struct {
	Kind string
	IDs  [3]uint64
}

// AnsweredTimestamp is the highest timestamp at which meta has answered a command.
func AnsweredTimestamp() Fact { return Fact{Kind: "answered timestamp"} }

// RequiredIndex is the log index of a group's required position.
func RequiredIndex(groupID uint32) Fact {
	return Fact{"required index of group", [3]uint64{uint64(groupID)}}
}

// CommitTimestamp is that of a transaction, or 0 until it commits.
func CommitTimestamp(transactionID uint64) Fact {
	return Fact{"commit of transaction", [3]uint64{transactionID}}
}

// CommittedIndex is the log index up to which a transaction's prepares in a group have committed.
func CommittedIndex(transactionID uint64, groupID uint32) Fact {
	return Fact{"committed index of transaction and group", [3]uint64{transactionID, uint64(groupID)}}
}

// Now is later than every timestamp.
const Now = math.MaxUint64

type version struct{ timestamp, value uint64 }

var (
	isShared     bool
	mutex        sync.Mutex
	histories    = map[Fact][]version{}
	agreedValues sync.Map
)

// Share declares that this process will run all nodes of one cluster, and no others. It precedes their start.
func Share() { isShared = true }

// IsShared reports whether facts may be used.
func IsShared() bool { return Enabled && isShared }

// Record gives fact a value from timestamp on. It ignores a timestamp that is not the newest, as in a replay.
func Record(fact Fact, timestamp, value uint64) {
	mutex.Lock()
	defer mutex.Unlock()
	if history := histories[fact]; len(history) == 0 || history[len(history)-1].timestamp < timestamp {
		histories[fact] = append(history, version{timestamp, value})
	}
}

// Get returns the value of fact at timestamp, or 0.
func Get(fact Fact, timestamp uint64) uint64 {
	mutex.Lock()
	defer mutex.Unlock()
	history := histories[fact]
	if count := sort.Search(len(history), func(index int) bool { return history[index].timestamp > timestamp }); count > 0 {
		return history[count-1].value
	}
	return 0
}

// CheckAgreement requires that all calls for fact pass the same value.
func CheckAgreement[T comparable](name string, fact Fact, value T) {
	if first, _ := agreedValues.LoadOrStore(fact, value); first != value {
		Check(false, name, "the %s %v is both %+v and %+v", fact.Kind, fact.IDs, first, value)
	}
}
