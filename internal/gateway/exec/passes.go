package exec

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"ordex.invalid/ordex.git/internal/data/types"
)

// Nothing spills to disk. A grouping, a distinct or a sort that outgrows the budget instead runs its input several times, at
// the same snapshot, and holds another part of the rows in each pass.

const (
	// maxPassCount bounds the repeated work. Beyond it the query is refused.
	maxPassCount = 32
	// minMultiPassBudgetBytes is the least budget at which a pass holds enough rows to be worth reading the input again.
	minMultiPassBudgetBytes = 4 << 20
)

// errPassAbandoned makes a collect discard its run and start its input again. It never reaches a client.
var errPassAbandoned = errors.New("the rows of a pass exceed the budget")

// isNearBudget reports whether sorts and tables with extraBytes more leave little for the lookups, and a is one of the large ones.
func (a *account) isNearBudget(extraBytes int) bool {
	return a.usedBytes > a.budget.limitBytes/8 && a.budget.unbufferedBytes+a.capacityBytes-a.totalBytes-extraBytes < a.budget.limitBytes/6
}

// isWorthDividing reports whether a holds enough that smaller passes can help a query that has run out of memory.
func (a *account) isWorthDividing() bool { return a.usedBytes > a.budget.limitBytes/32 }

// division says what the passes of an aggregator divide between them.
type division uint8

const (
	dividedNothing division = iota
	// dividedGroups gives each pass some of the groups.
	dividedGroups
	// dividedValues keeps all groups, and gives each pass some of the values of their DISTINCT calls.
	dividedValues
)

// hashPasses assigns maxPassCount hash partitions to the passes of an aggregator or a distinct.
type hashPasses struct {
	mayRepeatInput, isEnabled bool
	division                  division
	// The current pass has partitionCount partitions from firstPartition on.
	firstPartition, partitionCount uint64
	// valueBytes is the memory of its distinct values.
	valueBytes int
}

func (p *hashPasses) reset(b *budget) {
	*p = hashPasses{mayRepeatInput: p.mayRepeatInput, isEnabled: p.mayRepeatInput && b.limitBytes >= minMultiPassBudgetBytes, partitionCount: maxPassCount}
}

// excludes reports whether the key of a group or a value belongs to another pass.
func (p *hashPasses) excludes(key []byte) bool {
	return getPartition(key)-p.firstPartition >= p.partitionCount
}

func getPartition(key []byte) uint64 { return xxhash.Sum64(key) % maxPassCount }

// partitionOrder lists the groups of a pass by partition, and within one in order of first appearance. Since a pass has
// consecutive partitions, any division into passes gives the same sequence.
type partitionOrder struct {
	// nextGroups links the groups of a partition. All three hold group indexes plus 1, or 0.
	firstGroups, lastGroups [maxPassCount]int32
	nextGroups              []int32
	// The next group to emit is cursor, or the first of the partitions from nextPartition on.
	cursor        int32
	nextPartition int
}

// addGroup appends the group with key, and returns the bytes that it took.
func (o *partitionOrder) addGroup(key []byte) int {
	o.nextGroups = append(o.nextGroups, 0)
	partition, number := getPartition(key), int32(len(o.nextGroups))
	if last := o.lastGroups[partition]; last == 0 {
		o.firstGroups[partition] = number
	} else {
		o.nextGroups[last-1] = number
	}
	o.lastGroups[partition] = number
	const linkBytes = 4
	return linkBytes
}

// takeGroup returns the index of the next group, which must exist.
func (o *partitionOrder) takeGroup() int {
	for o.cursor == 0 {
		o.cursor = o.firstGroups[o.nextPartition]
		o.nextPartition++
	}
	index := o.cursor - 1
	o.cursor = o.nextGroups[index]
	return int(index)
}

// tryNarrow halves the partitions of the current pass, which holds usedBytes in groupCount groups, if it can start again.
func (p *hashPasses) tryNarrow(usedBytes, groupCount int) bool {
	if !p.isEnabled || p.partitionCount == 1 || p.hasSeenRows() {
		return false
	}
	switch {
	case p.division != dividedNothing:
	case p.valueBytes > usedBytes*3/4:
		p.division = dividedValues
	case groupCount > 1:
		p.division = dividedGroups
	default:
		return false
	}
	p.partitionCount /= 2
	p.valueBytes = 0
	return true
}

func (a *aggregator) trySmallerPass() bool {
	return a.account.isWorthDividing() && a.passes.tryNarrow(a.account.usedBytes, a.firstRows.rowCount)
}

// advance moves to the next partitions, and reports whether there are any.
func (p *hashPasses) advance() bool {
	p.firstPartition += p.partitionCount
	p.valueBytes = 0
	return p.firstPartition < maxPassCount
}

// hasSeenRows reports whether the groups already have the rows of the input, apart from distinct values.
func (p *hashPasses) hasSeenRows() bool { return p.division == dividedValues && p.firstPartition > 0 }

// hasValuesLeft reports whether later passes add to the groups of this one.
func (p *hashPasses) hasValuesLeft() bool {
	return p.division == dividedValues && p.firstPartition+p.partitionCount < maxPassCount
}

// sortPasses gives each pass of a sorter an interval of the sort keys.
type sortPasses struct {
	mayRepeatInput, isEnabled bool
	// The pass keeps the rows from start up to but excluding end. A nil bound is open.
	start, end []types.Datum
	// laterRowCount is the number of rows that it has left to later passes.
	laterRowCount int
	// maxBytes, unless 0, bounds its rows, since other steps have left too little memory for more.
	maxBytes int
}

// compareWithRow compares the shared row with values, which are in the order of the sorter's slots.
func (s *sorter) compareWithRow(values []types.Datum) int {
	return compareWithValues(s.keys, s.query.row, values)
}

// isInPass reports whether the shared row belongs to the current pass.
func (s *sorter) isInPass() (bool, error) {
	p := &s.passes
	if p.end == nil || s.compareWithRow(p.end) < 0 {
		return p.start == nil || s.compareWithRow(p.start) >= 0, nil
	}
	p.laterRowCount++
	// A pass ends with between half and all of the rows that it can hold.
	if p.laterRowCount > maxPassCount*len(s.order) {
		return false, newBudgetError(maxPassCount*s.account.usedBytes, s.query.budget.limitBytes)
	}
	return false, nil
}

// narrowPass leaves the greater half of the rows to later passes. Rows with equal keys stay in one pass.
func (s *sorter) narrowPass() error {
	s.sortRows()
	end := s.rows.getRow(int(s.order[len(s.order)/2]))
	keptCount, _ := slices.BinarySearchFunc(s.order, end, func(index int32, end []types.Datum) int {
		return compareSortKeys(s.keys, s.rows.getRow(int(index)), end)
	})
	if keptCount == 0 {
		s.passes.isEnabled = false
		return nil
	}
	s.passes.end = nil
	for _, value := range end {
		s.passes.end = append(s.passes.end, value.Clone())
	}
	s.passes.laterRowCount += len(s.order) - keptCount
	return s.keepFirstRows(keptCount)
}

// isPassFull leaves room for the rows that narrowPass keeps, which it copies.
func (s *sorter) isPassFull() bool {
	usedBytes := s.account.usedBytes
	return s.account.isNearBudget(usedBytes/2) || s.passes.maxBytes > 0 && usedBytes > s.passes.maxBytes
}

func (s *sorter) allowsPasses() bool {
	return s.passes.mayRepeatInput && s.query.budget.limitBytes >= minMultiPassBudgetBytes && (s.rowLimit == 0 || s.rowLimit > maxLazyRows)
}

// trySmallerPass also starts the passes over a run of an incremental sort. Each of those reads the earlier runs
// again, so only a run that has failed to fit gets them.
func (s *sorter) trySmallerPass() bool {
	p := &s.passes
	startsPasses := s.isPresorted && p.maxBytes == 0 && s.allowsPasses()
	if !p.isEnabled && !startsPasses || s.isTruncated || !s.account.isWorthDividing() || s.restartCount >= maxPassCount {
		return false
	}
	p.isEnabled = true
	s.countRestart()
	p.maxBytes = min(s.account.usedBytes, cmp.Or(p.maxBytes, math.MaxInt)) * 3 / 5
	p.end, p.laterRowCount = nil, 0
	s.spare.close()
	return true
}

func (s *sorter) countRestart() {
	if s.isPresorted {
		s.restartCount++
	}
}

func (s *sorter) startNextPass() bool {
	if s.passes.end == nil {
		if s.isPresorted {
			s.passes = sortPasses{mayRepeatInput: s.passes.mayRepeatInput}
		}
		return false
	}
	s.countRestart()
	s.reset()
	s.passes = sortPasses{mayRepeatInput: true, isEnabled: true, start: s.passes.end, maxBytes: s.passes.maxBytes}
	return true
}
