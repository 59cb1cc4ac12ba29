package migrate

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"

	"ordex.invalid/ordex.git/internal/data/types"
)

// row has the text of each of a table's Columns, or NULL, or unchangedValue.
type row []types.Datum

// unchangedValue stands for a TOAST value that an update did not change, and the source did not send. No text is a scalar.
var unchangedValue = types.NewInt(0)

func (r row) isComplete() bool { return !slices.ContainsFunc(r, types.Datum.IsScalar) }

func (r row) encode() string {
	encoded := make([]byte, 0, 64)
	for _, value := range r {
		if value.IsNull() {
			encoded = append(encoded, 0)
		} else {
			encoded = append(binary.AppendUvarint(encoded, uint64(value.Length())+1), value.Bytes()...)
		}
	}
	return string(encoded)
}

// getIdentityColumns returns the first Columns, by which the source names a row: the key, or else all.
func (t *table) getIdentityColumns() []column {
	if t.Key == nil {
		return t.Columns
	}
	return t.Columns[:len(t.Key)]
}

// batch is the net effect of consecutive changes. Applying its deletions and then its insertions violates no unique
// index, whatever the order of the changes was.
type batch struct {
	// truncations precede the changes.
	truncations []truncation
	changes     map[*table]*tableChanges
	// endPosition is 0 if the batch ends inside a transaction, which the next batch continues.
	endPosition            pglogrepl.LSN
	lastCommit             commit
	firstCommitTime        time.Time
	changeCount, sizeBytes int
}

// truncation empties tables, or removes the rows of a single one that satisfy condition.
type truncation struct {
	tableNames []string
	condition  string
}

func newBatch() *batch { return &batch{changes: map[*table]*tableChanges{}} }

func (b *batch) addTruncation(added truncation) {
	isEqual := func(t truncation) bool {
		return t.condition == added.condition && slices.Equal(t.tableNames, added.tableNames)
	}
	if !slices.ContainsFunc(b.truncations, isEqual) {
		b.truncations = append(b.truncations, added)
	}
}

func (b *batch) getChanges(t *table) *tableChanges {
	if b.changes[t] == nil {
		b.changes[t] = &tableChanges{table: t, insertionsByIdentity: map[string]*insertion{}}
	}
	return b.changes[t]
}

type tableChanges struct {
	*table
	// deletions has the identities of rows that precede the batch.
	deletions            []row
	insertions           []*insertion
	insertionsByIdentity map[string]*insertion
	// memberOID is the table or partition of the change that is being decoded. deletionMemberOIDs has it for each deletion.
	memberOID          uint32
	deletionMemberOIDs []uint32
}

type insertion struct {
	values row
	// copyCount is 0 after a deletion, and can exceed 1 in a table without a key.
	copyCount int
	// origin is the key of the deleted row that has the unchanged values.
	origin    row
	memberOID uint32
}

func (c *tableChanges) getIdentity(values row) row { return values[:len(c.getIdentityColumns())] }

func (c *tableChanges) insertRow(values, origin row) {
	identity := c.getIdentity(values).encode()
	inserted := c.insertionsByIdentity[identity]
	if inserted == nil {
		inserted = &insertion{}
		c.insertionsByIdentity[identity] = inserted
		c.insertions = append(c.insertions, inserted)
	}
	*inserted = insertion{values, inserted.copyCount + 1, origin, c.memberOID}
}

// deleteRow returns the insertion that it cancels, or nil.
func (c *tableChanges) deleteRow(values row) *insertion {
	inserted := c.insertionsByIdentity[c.getIdentity(values).encode()]
	if inserted == nil || inserted.copyCount == 0 {
		c.deletions, c.deletionMemberOIDs = append(c.deletions, c.getIdentity(values)), append(c.deletionMemberOIDs, c.memberOID)
		return nil
	}
	inserted.copyCount--
	return inserted
}

// discardMember removes the changes of memberOID, whose truncation supersedes them.
func (c *tableChanges) discardMember() {
	deletions, memberOIDs := c.deletions, c.deletionMemberOIDs
	c.deletions, c.deletionMemberOIDs = deletions[:0], memberOIDs[:0]
	for index, oid := range memberOIDs {
		if oid != c.memberOID {
			c.deletions, c.deletionMemberOIDs = append(c.deletions, deletions[index]), append(c.deletionMemberOIDs, oid)
		}
	}
	isOfMember := func(inserted *insertion) bool { return inserted.memberOID == c.memberOID }
	c.insertions = slices.DeleteFunc(c.insertions, isOfMember)
	maps.DeleteFunc(c.insertionsByIdentity, func(_ string, inserted *insertion) bool { return isOfMember(inserted) })
}

// updateRow takes nil as oldValues if the identity is unchanged.
func (c *tableChanges) updateRow(oldValues, values row) {
	if oldValues == nil {
		oldValues = values
	}
	values.fillFrom(oldValues)
	origin := c.getIdentity(oldValues)
	if canceled := c.deleteRow(oldValues); canceled != nil {
		values.fillFrom(canceled.values)
		origin = canceled.origin
	}
	c.insertRow(values, origin)
}

func (r row) fillFrom(previous row) {
	for index, value := range r {
		if value.IsScalar() {
			r[index] = previous[index]
		}
	}
}
