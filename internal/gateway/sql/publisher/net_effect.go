package publisher

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/varint"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/spill"
)

// rowChange is the net effect of a commit on one primary key.
type rowChange struct {
	flags      changeFlags
	key, value []byte
	// oldValue has the former replica identity. It is empty if key has that, or if it has not changed.
	oldValue []byte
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

// A step is a part of a transaction. All deletions come first, children before parents. The other steps
// follow table by table, parents first. So a unique key is free before a row takes it, and a parent exists before its child.
type step uint8

const (
	stepDelete step = iota
	stepUpdate
	// stepTakeKey has the updates with takesUniqueKey. The log does not say in which order several were valid, so each of
	// those is split into a deletion and an insert.
	stepTakeKey
	stepInsert
)

// netEffect reduces the index entries that one commit has written to changes of rows. Its memory is bounded.
type netEffect struct {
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

func newNetEffect(directory *spill.Directory, account *memoryAccount, reportProgress func() error) *netEffect {
	e := &netEffect{file: spill.File{Directory: directory, LimitBytes: -1}, takenKeyCounts: map[*relation]int{}, reportProgress: reportProgress}
	for _, sorter := range []*spill.Sorter{&e.uniqueEntries, &e.rows, &e.steps} {
		*sorter = spill.NewSorter(&e.file, &sortMemory{account: account})
	}
	return e
}

// reset prepares for the next commit, and releases the memory and the file.
func (e *netEffect) reset() {
	e.uniqueEntries.Close()
	e.rows.Close()
	e.steps.Close()
	e.file.Close()
	clear(e.takenKeyCounts)
	e.hasUpdate, e.recordCount, e.stepCount = false, 0, 0
	if cap(e.record) > retainedBytes {
		e.record, e.current = nil, rowChange{}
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

// addChange takes the changes of the unique indexes of r, in the order of the log.
func (e *netEffect) addChange(r *relation, change storepb.Change) error {
	e.record = append(append(e.record[:0], byte(getFlags(change))), change.Value...)
	if encoding.GetIndexID(change.Key) != r.GetPrimaryIndex().ID {
		return e.uniqueEntries.Add(change.Key, e.record)
	}
	e.hasUpdate = e.hasUpdate || change.WasLive && change.IsLive
	e.recordCount++
	return e.rows.Add(change.Key, e.record)
}

// collapseKeys passes one change for each key of sorter. An old row follows the changes of its key.
func (e *netEffect) collapseKeys(sorter *spill.Sorter, visit func(*rowChange) error) error {
	current := &e.current
	for hasCurrent := false; ; hasCurrent = true {
		key, record, hasRecord, err := sorter.Next()
		if hasRecord && changeFlags(record[0]) == isOldRow {
			key = key[:len(key)-encoding.OldRowSuffixLength]
		}
		isSameKey := hasCurrent && hasRecord && bytes.Equal(key, current.key)
		if err == nil && hasCurrent && !isSameKey {
			err = visit(current)
		}
		if err := cmp.Or(err, e.reportProgress()); err != nil || !hasRecord {
			return err
		}
		flags, value := changeFlags(record[0]), record[1:]
		if !isSameKey {
			current.flags, current.key, current.oldValue = flags&wasLive, append(current.key[:0], key...), current.oldValue[:0]
		}
		switch {
		case flags == takesUniqueKey:
			current.flags |= flags
		case flags != isOldRow:
			current.flags, current.value = current.flags&^isLive|flags&^wasLive, append(current.value[:0], value...)
		case len(current.oldValue) == 0:
			current.oldValue = append(current.oldValue, value...)
		}
	}
}

// sortChanges follows the last addChange.
func (e *netEffect) sortChanges(relations *relationSet) error {
	if e.hasUpdate {
		if err := e.collapseKeys(&e.uniqueEntries, func(entry *rowChange) error { return e.markTakenKey(relations, entry) }); err != nil {
			return err
		}
	}
	e.uniqueEntries.Close()
	defer e.rows.Close()
	return e.collapseKeys(&e.rows, func(change *rowChange) error {
		r := relations.byIndexID[encoding.GetIndexID(change.key)]
		switch flags := change.flags; {
		case flags.hasAll(isUpdate | hasInsert):
			return cmp.Or(e.addStep(stepDelete, r, wasLive, change), e.addStep(stepInsert, r, isLive, change))
		case flags.hasAll(isUpdate | takesUniqueKey):
			e.takenKeyCounts[r]++
			return cmp.Or(e.addStep(stepDelete, r, flags, change), e.addStep(stepTakeKey, r, flags, change))
		case flags.hasAll(isUpdate):
			return e.addStep(stepUpdate, r, flags, change)
		case flags.hasAll(wasLive):
			return e.addStep(stepDelete, r, flags, change)
		case flags.hasAll(isLive):
			return e.addStep(stepInsert, r, flags, change)
		}
		return nil
	})
}

func (e *netEffect) markTakenKey(relations *relationSet, entry *rowChange) error {
	if !entry.flags.hasAll(isUpdate | hasInsert) {
		return nil
	}
	r := relations.byIndexID[encoding.GetIndexID(entry.key)]
	row, err := e.decoded.decodeEntry(r, entry.key, entry.value)
	if err != nil {
		return err
	}
	e.key, _ = r.GetPrimaryIndex().Layout.AppendKey(e.key[:0], row)
	return e.rows.Add(e.key, []byte{byte(takesUniqueKey)})
}

func (e *netEffect) addStep(number step, r *relation, flags changeFlags, change *rowChange) error {
	order := 1<<16 + uint32(r.depth)
	if number == stepDelete {
		order = uint32(^r.depth)
	}
	e.key = append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(e.key[:0], order), r.ID), byte(number))
	e.record = varint.AppendBytes(varint.AppendBytes(varint.AppendBytes(append(e.record[:0], byte(flags)), change.key), change.value), change.oldValue)
	e.stepCount++
	return e.steps.Add(e.key, e.record)
}

// visitChanges follows sortChanges. Of an update that is split, part is wasLive or isLive. Otherwise it is isUpdate.
func (e *netEffect) visitChanges(relations *relationSet, visit func(r *relation, change rowChange, part changeFlags) error) error {
	for {
		key, record, hasRecord, err := e.steps.Next()
		if !hasRecord {
			return err
		}
		input := varint.NewReader(record)
		change := rowChange{flags: changeFlags(input.ReadFixed8()), key: input.ReadBytes(), value: input.ReadBytes(), oldValue: input.ReadBytes()}
		r, isDeletion := relations.byIndexID[encoding.GetIndexID(change.key)], step(key[len(key)-1]) == stepDelete
		switch isSplit := change.flags.hasAll(isUpdate|takesUniqueKey) && e.takenKeyCounts[r] > 1; {
		case isSplit && isDeletion:
			err = visit(r, change, wasLive)
		case isSplit:
			err = visit(r, change, isLive)
		case !isDeletion || !change.flags.hasAll(isUpdate):
			err = visit(r, change, isUpdate)
		}
		if err := cmp.Or(err, e.reportProgress()); err != nil {
			return err
		}
	}
}
