package publisher

import (
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/gateway/spill"
)

// rowChange is an insert, an update or a deletion.
type rowChange struct {
	flags      changeFlags
	key, value []byte
	// oldKey and oldValue have the former replica identity. oldKey may be empty if it equals key, and oldValue is if the key holds the
	// identity. Both are empty for an update that keeps it.
	oldKey, oldValue []byte
}

type changeFlags uint8

const (
	wasLive changeFlags = 1 << iota
	isLive
	hasInsert
	// isOldRow marks the record of storepb.Change.IsOldRow.
	isOldRow
	// takesUniqueKey marks a row with a unique key that belonged to a row before the commit.
	takesUniqueKey

	isUpdate = wasLive | isLive
)

func (f changeFlags) hasAll(flags changeFlags) bool { return f&flags == flags }

// commitChanges puts the changes of one commit in the order of sending. Its memory is bounded.
type commitChanges struct {
	file spill.File
	// uniqueEntries and rows are sorted by key, and steps in the order of sending.
	uniqueEntries, rows, steps spill.Sorter
	// hasUpdate reports that a primary key may have existed both before and after the commit.
	hasUpdate bool
	// recordCount counts the records in rows, and stepCount those in steps.
	recordCount, stepCount int
	// takenKeyCounts counts the rows in stepTakeKey of each relation.
	takenKeyCounts map[*relation]int
	current        rowChange
	record, key    []byte
	decoded        rowBuffer
	// reportProgress is called for each record.
	reportProgress func() error
}

func newCommitChanges(directory *spill.Directory, account *memoryAccount, reportProgress func() error) *commitChanges {
	c := &commitChanges{file: spill.File{Directory: directory, LimitBytes: -1}, takenKeyCounts: map[*relation]int{}, reportProgress: reportProgress}
	for _, sorter := range []*spill.Sorter{&c.uniqueEntries, &c.rows, &c.steps} {
		*sorter = spill.NewSorter(&c.file, &sortMemory{account: account})
	}
	return c
}

// reset prepares for the next commit, and releases the memory and the file.
func (c *commitChanges) reset() {
	c.uniqueEntries.Close()
	c.rows.Close()
	c.steps.Close()
	c.file.Close()
	clear(c.takenKeyCounts)
	c.hasUpdate, c.recordCount, c.stepCount = false, 0, 0
	if cap(c.record) > retainedBytes {
		c.record, c.current = nil, rowChange{}
	}
}

func getFlags(change storepb.Change) (flags changeFlags) {
	if change.IsOldRow() {
		return isOldRow
	}
	if change.WasLive {
		flags |= wasLive
	}
	if change.IsLive {
		flags |= isLive
	}
	if change.HasInsert {
		flags |= hasInsert
	}
	return flags
}

// addChange takes the changes of unique indexes, in the order of the log.
func (c *commitChanges) addChange(change storepb.Change, isPrimary bool) error {
	c.record = append(append(c.record[:0], byte(getFlags(change))), change.Value...)
	if !isPrimary {
		return c.uniqueEntries.Add(change.Key, c.record)
	}
	c.hasUpdate = c.hasUpdate || change.WasLive && change.IsLive
	c.recordCount++
	return c.rows.Add(change.Key, c.record)
}
