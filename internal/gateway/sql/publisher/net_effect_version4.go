package publisher

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"ordex.invalid/ordex.git/internal/base/varint"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/spill"
)

// A transaction that began at cluster version 4 has no events. It is sent as the net effect of its index entries on each row.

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

// collapseKeys passes one change for each key of sorter. An old row follows the changes of its key.
func (c *commitChanges) collapseKeys(sorter *spill.Sorter, visit func(*rowChange) error) error {
	current := &c.current
	for hasCurrent := false; ; hasCurrent = true {
		key, record, hasRecord, err := sorter.Next()
		if hasRecord && changeFlags(record[0]) == isOldRow {
			key = key[:len(key)-encoding.OldRowSuffixLength]
		}
		isSameKey := hasCurrent && hasRecord && bytes.Equal(key, current.key)
		if err == nil && hasCurrent && !isSameKey {
			err = visit(current)
		}
		if err := cmp.Or(err, c.reportProgress()); err != nil || !hasRecord {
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
func (c *commitChanges) sortChanges(relations *relationSet) error {
	if c.hasUpdate {
		if err := c.collapseKeys(&c.uniqueEntries, func(entry *rowChange) error { return c.markTakenKey(relations, entry) }); err != nil {
			return err
		}
	}
	c.uniqueEntries.Close()
	defer c.rows.Close()
	return c.collapseKeys(&c.rows, func(change *rowChange) error {
		r := relations.byIndexID[encoding.GetIndexID(change.key)]
		switch flags := change.flags; {
		case r == nil:
		case flags.hasAll(isUpdate | hasInsert):
			return cmp.Or(c.addStep(stepDelete, r, wasLive, change), c.addStep(stepInsert, r, isLive, change))
		case flags.hasAll(isUpdate | takesUniqueKey):
			c.takenKeyCounts[r]++
			return cmp.Or(c.addStep(stepDelete, r, flags, change), c.addStep(stepTakeKey, r, flags, change))
		case flags.hasAll(isUpdate):
			return c.addStep(stepUpdate, r, flags, change)
		case flags.hasAll(wasLive):
			return c.addStep(stepDelete, r, flags, change)
		case flags.hasAll(isLive):
			return c.addStep(stepInsert, r, flags, change)
		}
		return nil
	})
}

func (c *commitChanges) markTakenKey(relations *relationSet, entry *rowChange) error {
	if !entry.flags.hasAll(isUpdate | hasInsert) {
		return nil
	}
	r := relations.byIndexID[encoding.GetIndexID(entry.key)]
	row, err := c.decoded.decodeEntry(r, entry.key, entry.value)
	if err != nil {
		return err
	}
	c.key, _ = r.GetPrimaryIndex().Layout.AppendKey(c.key[:0], row)
	return c.rows.Add(c.key, []byte{byte(takesUniqueKey)})
}

func (c *commitChanges) addStep(number step, r *relation, flags changeFlags, change *rowChange) error {
	order := 1<<16 + uint32(r.depth)
	if number == stepDelete {
		order = uint32(^r.depth)
	}
	c.key = append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(c.key[:0], order), r.ID), byte(number))
	c.record = varint.AppendBytes(varint.AppendBytes(varint.AppendBytes(append(c.record[:0], byte(flags)), change.key), change.value), change.oldValue)
	c.stepCount++
	return c.steps.Add(c.key, c.record)
}

// visitChanges follows sortChanges. Of an update that is split, part is wasLive or isLive. Otherwise it is isUpdate.
func (c *commitChanges) visitChanges(relations *relationSet, visit func(r *relation, change rowChange, part changeFlags) error) error {
	for {
		key, record, hasRecord, err := c.steps.Next()
		if !hasRecord {
			return err
		}
		input := varint.NewReader(record)
		change := rowChange{flags: changeFlags(input.ReadFixed8()), key: input.ReadBytes(), value: input.ReadBytes(), oldValue: input.ReadBytes()}
		r, isDeletion := relations.byIndexID[encoding.GetIndexID(change.key)], step(key[len(key)-1]) == stepDelete
		switch isSplit := change.flags.hasAll(isUpdate|takesUniqueKey) && c.takenKeyCounts[r] > 1; {
		case isSplit && isDeletion:
			err = visit(r, change, wasLive)
		case isSplit:
			err = visit(r, change, isLive)
		case !isDeletion || !change.flags.hasAll(isUpdate):
			err = visit(r, change, isUpdate)
		}
		if err := cmp.Or(err, c.reportProgress()); err != nil {
			return err
		}
	}
}
