package publisher

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/varint"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/escrow"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

// addEvent takes an event of the current commit, which change holds.
func (d *decoder) addEvent(event mutation.Event, change storepb.Change) error {
	d.hasEvents = true
	if event.Kind == mutation.EventDefinition {
		return d.addDefinition(event)
	}
	// After a change of the catalog, only the definitions say what was published.
	if d.previousRelations == nil {
		if r, err := d.relations.findRelation(encoding.GetIndexID(event.Key)); r == nil || err != nil {
			return err
		}
	}
	return d.changes.addChange(change, true)
}

func (d *decoder) addDefinition(event mutation.Event) error {
	definition, err := catalog.DecodePublishedDefinition(event.Value)
	if err != nil {
		return err
	}
	d.definedRelations[event.DefinitionIndex], err = d.relations.buildRelation(definition)
	d.memory.usedBytes += rowCopyCount * len(event.Value)
	return err
}

// findEventRelation returns nil if the client does not get the table of event.
func (d *decoder) findEventRelation(event mutation.Event) (*relation, error) {
	if r, isDefined := d.definedRelations[event.DefinitionIndex]; isDefined {
		return r, nil
	}
	return d.relations.findRelation(encoding.GetIndexID(event.Key))
}

// sortEvents follows the last addChange. An escrow update learns its row only from a later write of its transaction, or from the commit.
func (c *commitChanges) sortEvents(hasSchemaChanges bool) error {
	c.uniqueEntries.Close()
	defer c.rows.Close()
	// escrowUpdates are those of one key. The gateway's limits on escrow updates bound them.
	var escrowUpdates []mutation.Event
	for committed := &c.current; ; {
		key, record, hasRecord, err := c.rows.Next()
		if err := cmp.Or(err, c.reportProgress()); err != nil {
			return err
		}
		var event mutation.Event
		isEvent := hasRecord && changeFlags(record[0]) == isOldRow
		if isEvent {
			if event, isEvent = mutation.ParseEvent(storepb.Change{Key: key, Value: record[1:]}); !isEvent {
				continue
			}
		}
		if len(escrowUpdates) > 0 {
			var result []byte
			isSameKey := bytes.Equal(event.Key, escrowUpdates[0].Key)
			if isSameKey && event.Kind == mutation.EventEscrowResult {
				result = event.Value
			} else if !isSameKey && committed.flags.hasAll(isLive) && bytes.Equal(committed.key, escrowUpdates[0].Key) {
				result = committed.value
			}
			if !isSameKey || event.Kind != mutation.EventEscrowUpdate {
				err, escrowUpdates = c.addEscrowSteps(escrowUpdates, escrow.ParseRow(result), isSameKey && hasSchemaChanges), nil
			}
		}
		switch {
		case !hasRecord || err != nil:
			return err
		case !isEvent:
			committed.flags, committed.key, committed.value = changeFlags(record[0]), append(committed.key[:0], key...), append(committed.value[:0], record[1:]...)
		case event.Kind == mutation.EventEscrowUpdate:
			event.Key, event.Value = bytes.Clone(event.Key), bytes.Clone(event.Value)
			escrowUpdates = append(escrowUpdates, event)
		case event.Kind != mutation.EventEscrowResult:
			if err := c.addEventStep(event); err != nil {
				return err
			}
		}
	}
}

// addEscrowSteps turns the escrow updates of a row into ordinary ones. result is the row after the last, or empty if that is unknown.
func (c *commitChanges) addEscrowSteps(events []mutation.Event, result escrow.Row, mayLackDroppedColumns bool) error {
	var lastTotal *escrow.Update
	for _, event := range slices.Backward(events) {
		input := varint.NewReader(event.Value)
		total, err := escrow.Decode(input.ReadBytes())
		if err != nil {
			return err
		}
		row := escrow.ParseRow(input.GetRest())
		if lastTotal == nil && mayLackDroppedColumns {
			result = result.FillNulls(row)
		}
		lastTotal = cmp.Or(lastTotal, total)
		event.Kind, event.Value = mutation.EventUpdate, row.Rebase(total, result, lastTotal).Encode()
		if err := c.addEventStep(event); err != nil {
			return err
		}
	}
	return nil
}

func (c *commitChanges) addEventStep(event mutation.Event) error {
	c.key = binary.BigEndian.AppendUint64(c.key[:0], event.Number)
	c.record = append(varint.AppendBytes(varint.Append(append(c.record[:0], byte(event.Kind)), event.DefinitionIndex), event.Key), event.Value...)
	c.stepCount++
	return c.steps.Add(c.key, c.record)
}

// readEvent follows sortEvents, and returns the zero value after the last event. The result is valid until the next call.
func (c *commitChanges) readEvent() (mutation.Event, error) {
	key, record, hasRecord, err := c.steps.Next()
	if !hasRecord {
		return mutation.Event{}, err
	}
	input := varint.NewReader(record)
	event := mutation.Event{Number: binary.BigEndian.Uint64(key), Kind: mutation.EventKind(input.ReadFixed8()), DefinitionIndex: input.ReadUint64(), Key: input.ReadBytes()}
	event.Value = input.GetRest()
	return event, c.reportProgress()
}

// sendEvents sends the changes of the current commit in the order of its statements.
func (d *decoder) sendEvents() error {
	// oldRow is the EventOldRow before the current event. truncation is the first event of truncated.
	var oldRow, truncation mutation.Event
	var truncated []*relation
	for {
		event, err := d.changes.readEvent()
		if err == nil && len(truncated) > 0 && event.Number != truncation.Number {
			err = d.encoder.sendTruncation(truncated, truncation.Value[0])
			truncated = nil
		}
		if err != nil || event.Kind == 0 {
			return err
		}
		r, err := d.findEventRelation(event)
		switch {
		case err != nil || r == nil:
		case event.Kind == mutation.EventTruncate && r.hasOperation(catalog.PublishTruncate):
			truncated, truncation.Number, truncation.Value = append(truncated, r), event.Number, bytes.Clone(event.Value)
		case event.Kind == mutation.EventOldRow:
			oldRow.Key, oldRow.Value = append(oldRow.Key, event.Key...), append(oldRow.Value, event.Value...)
			continue
		case event.Kind == mutation.EventInsert:
			err = d.sendChange(r, rowChange{flags: isLive, key: event.Key, value: event.Value}, isLive)
		case event.Kind == mutation.EventUpdate:
			err = d.sendChange(r, rowChange{flags: isUpdate, key: event.Key, value: event.Value, oldKey: oldRow.Key, oldValue: oldRow.Value}, isUpdate)
		case event.Kind == mutation.EventDelete:
			err = d.sendChange(r, rowChange{flags: wasLive, key: event.Key, oldValue: event.Value}, wasLive)
		}
		if err != nil {
			return err
		}
		oldRow.Key, oldRow.Value = oldRow.Key[:0], oldRow.Value[:0]
	}
}
