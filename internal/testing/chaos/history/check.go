package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// write identifies the transaction that takes a stream to a version.
type write struct {
	stream, version int64
}

type checker struct {
	events []*Event
	// attempts holds the events that did not fail, by each write that they may have committed.
	attempts   map[write][]*Event
	violations []Violation
}

// Check returns every violation in events, which are in ascending End.
func Check(events []*Event) []Violation {
	c := &checker{events: events, attempts: map[write][]*Event{}}
	for _, event := range events {
		for _, violation := range event.Violations {
			c.report(violation.Promise, event, violation.Description)
		}
		if event.Outcome != Failed {
			for stream, version := range event.Written {
				c.attempts[write{stream, version}] = append(c.attempts[write{stream, version}], event)
			}
		}
	}
	c.checkFreshness()
	c.checkReadsAreCommitted()
	c.checkAtomicityAndCommitOrder()
	c.checkSnapshotsAreOrdered()
	c.checkNoLostUpdate()
	c.checkLocks()
	c.checkClaims()
	return c.violations
}

func (c *checker) report(promise Promise, event *Event, description string) {
	c.violations = append(c.violations, Violation{Promise: promise, Description: fmt.Sprintf("%s [%s]", description, event)})
}

// getAcknowledged returns the event that was told that it committed a write, or nil.
func (c *checker) getAcknowledged(w write) *Event {
	for _, event := range c.attempts[w] {
		if event.Outcome == Succeeded {
			return event
		}
	}
	return nil
}

// checkFreshness demands that a read sees every version that any client had committed or seen
// before the read began. A final read that does not has lost data.
func (c *checker) checkFreshness() {
	type evidence struct {
		version int64
		event   *Event
	}
	// Per stream, the events that raised the highest known version.
	known := map[int64][]evidence{}
	learn := func(event *Event, versions Versions) {
		for stream, version := range versions {
			if list := known[stream]; len(list) == 0 || version > list[len(list)-1].version {
				known[stream] = append(list, evidence{version, event})
			}
		}
	}
	for _, event := range c.events {
		for stream, version := range event.Read {
			list := known[stream]
			earlierCount := sort.Search(len(list), func(index int) bool { return list[index].event.End >= event.Start })
			if earlierCount == 0 || list[earlierCount-1].version <= version {
				continue
			}
			promise, newer := Snapshot, list[earlierCount-1]
			if event.IsFinal {
				promise = Durability
			}
			c.report(promise, event, fmt.Sprintf("stream %d was read at version %d after [%s] had version %d", stream, version, newer.event, newer.version))
		}
		learn(event, event.Read)
		if event.Outcome == Succeeded {
			learn(event, event.Written)
		}
	}
}

// checkReadsAreCommitted demands that a version is visible only after a client began to commit it,
// and never if all its attempts failed. Each increment of unknown outcome explains one version.
func (c *checker) checkReadsAreCommitted() {
	unexplainedVersions := map[int64]map[int64]bool{}
	for _, event := range c.events {
		hasBegun := func(attempt *Event) bool { return attempt.CommitStart < event.End }
		for stream, version := range event.Read {
			if version == 0 || slices.ContainsFunc(c.attempts[write{stream, version}], hasBegun) {
				continue
			}
			if unexplainedVersions[stream] == nil {
				unexplainedVersions[stream] = map[int64]bool{}
			}
			if seen := unexplainedVersions[stream]; !seen[version] {
				seen[version] = true
				if len(seen) > countFunc(c.attempts[write{stream, AnyVersion}], hasBegun) {
					c.report(Snapshot, event, fmt.Sprintf("stream %d was read at version %d, which no client had committed", stream, version))
				}
			}
		}
	}
}

func countFunc(events []*Event, matches func(*Event) bool) (count int) {
	for _, event := range events {
		if matches(event) {
			count++
		}
	}
	return count
}

// checkAtomicityAndCommitOrder demands that a snapshot that includes a transaction includes all
// its writes, every transaction that was acknowledged before its commit began, and every
// transaction that held a lock on what it overwrote.
func (c *checker) checkAtomicityAndCommitOrder() {
	for _, event := range c.events {
		var latestIncluded, earliestExcluded *Event
		for stream, version := range event.Read {
			if included := c.getAcknowledged(write{stream, version}); included != nil {
				if latestIncluded == nil || included.CommitStart > latestIncluded.CommitStart {
					latestIncluded = included
				}
			}
			excluded := c.getAcknowledged(write{stream, version + 1})
			if excluded == nil {
				continue
			}
			if earliestExcluded == nil || excluded.End < earliestExcluded.End {
				earliestExcluded = excluded
			}
			for otherStream, locked := range excluded.Locked {
				if event.Read[otherStream] > locked {
					c.report(Snapshot, event, fmt.Sprintf("the snapshot lacks [%s], but has a write over its lock on stream %d", excluded, otherStream))
				}
			}
			for otherStream, written := range excluded.Written {
				if seen, ok := event.Read[otherStream]; ok && seen >= written {
					c.report(Snapshot, event, fmt.Sprintf("the snapshot has the write of [%s] to stream %d, but not to stream %d", excluded, otherStream, stream))
				}
			}
		}
		if latestIncluded != nil && earliestExcluded != nil && earliestExcluded.End < latestIncluded.CommitStart {
			c.report(Snapshot, event, fmt.Sprintf("the snapshot has [%s], but not the earlier [%s]", latestIncluded, earliestExcluded))
		}
	}
}

// checkSnapshotsAreOrdered demands that all snapshots are prefixes of one commit order: of two
// snapshots, one is at least as new in every stream. It sorts the snapshots of each pair of streams.
func (c *checker) checkSnapshotsAreOrdered() {
	type point struct {
		first, second int64
		event         *Event
	}
	pointsByStreams := map[[2]int64][]point{}
	for _, event := range c.events {
		for firstStream, first := range event.Read {
			for secondStream, second := range event.Read {
				if streams := [2]int64{firstStream, secondStream}; firstStream < secondStream {
					pointsByStreams[streams] = append(pointsByStreams[streams], point{first, second, event})
				}
			}
		}
	}
	for streams, points := range pointsByStreams {
		slices.SortFunc(points, func(a, b point) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.second, b.second)) })
		for index := 1; index < len(points); index++ {
			if a, b := points[index-1], points[index]; b.second < a.second {
				c.report(Snapshot, b.event, fmt.Sprintf("streams %v were read at versions [%d %d], and by [%s] at [%d %d]",
					streams, b.first, b.second, a.event, a.first, a.second))
			}
		}
	}
}

// checkNoLostUpdate demands that one version is acknowledged once. If it was acknowledged again
// later, the first commit was lost. If the two overlapped, a write conflict was missed.
func (c *checker) checkNoLostUpdate() {
	for w, attempts := range c.attempts {
		first := c.getAcknowledged(w)
		for _, event := range attempts {
			if event.Outcome != Succeeded || event == first {
				continue
			}
			promise := Snapshot
			if first.End < event.Start {
				promise = Durability
			}
			c.report(promise, event, fmt.Sprintf("version %d of stream %d was already committed by [%s]", w.version, w.stream, first))
		}
	}
}

// checkLocks demands that no write over a lock was acknowledged before the lock's holder began to commit.
func (c *checker) checkLocks() {
	for _, event := range c.events {
		for stream, version := range event.Locked {
			if next := c.getAcknowledged(write{stream, version + 1}); event.Outcome == Succeeded && next != nil && next.End < event.CommitStart {
				c.report(Snapshot, event, fmt.Sprintf("the lock on stream %d did not exclude [%s]", stream, next))
			}
		}
	}
}

// checkClaims compares the inserts of unique keys with each final read of them.
func (c *checker) checkClaims() {
	const uniqueViolation = "23505"
	for _, final := range c.events {
		if final.Claims == nil {
			continue
		}
		unexplained, names := map[Claim]bool{}, map[int64]bool{}
		for _, claim := range final.Claims {
			if names[claim.Name] {
				c.report(Snapshot, final, fmt.Sprintf("the unique name %d has two rows", claim.Name))
			}
			unexplained[claim], names[claim.Name] = true, true
		}
		for _, event := range c.events {
			switch claim := event.Claim; {
			case claim == nil:
			case event.Outcome == Succeeded && !unexplained[*claim]:
				c.report(Durability, event, fmt.Sprintf("the acknowledged insert of %+v is absent", *claim))
			case event.SQLState == uniqueViolation && !names[claim.Name]:
				c.report(Snapshot, event, fmt.Sprintf("the insert of %+v was refused for a row that does not exist", *claim))
			case event.Outcome != Failed:
				delete(unexplained, *claim)
			}
		}
		for claim := range unexplained {
			c.report(Snapshot, final, fmt.Sprintf("the row %+v exists although its insert failed", claim))
		}
	}
}
