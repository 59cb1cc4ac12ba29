package migrate

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"

	"ordex.invalid/ordex.git/internal/data/types"
)

const (
	// maxBatchBytes counts the messages of a batch, and changeOverheadBytes for each.
	maxBatchBytes       = 16 << 20
	changeOverheadBytes = 256
	isIdentityFlag      = 1
)

// relation describes the tuples of a table or partition. Its table is nil if it is not migrated.
type relation struct {
	table  *table
	member member
	// tupleIndexes has the position in a tuple of each of the table's Columns.
	tupleIndexes []int
	isIdentity   []bool
}

// decoder turns the messages of pgoutput into batches. It owns the session's source.
type decoder struct {
	// session is a copy, whose state is that before the stream.
	session   session
	progress  *streamProgress
	batches   chan<- *batch
	relations map[uint32]relation
	batch     *batch
	// position follows the last decoded transaction. begin is nil between transactions.
	position, stopPosition pglogrepl.LSN
	begin                  *pglogrepl.BeginMessage
	// The stream begins at confirmedPosition, and so repeats some transactions that the target has. lastCommit is the last one sent.
	confirmedPosition pglogrepl.LSN
	lastCommit        commit
	isHistoryChecked  bool
}

func newDecoder(s session, confirmedPosition, stopPosition pglogrepl.LSN, batches chan<- *batch, progress *streamProgress) *decoder {
	d := &decoder{session: s, progress: progress, batches: batches, relations: map[uint32]relation{}, batch: newBatch(),
		position: s.state.appliedPosition, stopPosition: stopPosition, confirmedPosition: confirmedPosition}
	for _, t := range s.listTables() {
		for _, m := range t.Members {
			d.relations[m.OID] = relation{table: t, member: m}
		}
	}
	return d
}

func (d *decoder) decodeMessages(ctx context.Context, done <-chan struct{}, messages <-chan []byte) (err error) {
	for ticks := time.Tick(reportInterval); err == nil; {
		input, output := messages, d.batches
		// Only a large transaction is divided, since the target commits nothing until a batch ends between two.
		isFull := d.batch.sizeBytes >= maxBatchBytes || d.begin == nil && d.batch.sizeBytes >= maxBatchBytes/2
		if isFull || d.position == d.stopPosition {
			input = nil
		}
		if !isFull && d.batch.endPosition == 0 {
			output = nil
		}
		select {
		case message := <-input:
			err = d.decodeMessage(ctx, message)
		case output <- d.batch:
			d.batch = newBatch()
		case <-ticks:
			err = d.monitorSource(ctx)
		case <-done:
			return nil
		}
	}
	return err
}

func (d *decoder) monitorSource(ctx context.Context) error {
	position := pglogrepl.LSN(d.progress.position.Load())
	lagBytes, err := queryValue[uint64](ctx, d.session.source, "SELECT greatest(pg_current_wal_lsn() - $1::text::pg_lsn, 0)::bigint", position.String())
	if err != nil {
		return err
	}
	d.session.reportProgress("Applied %d changes up to %s; lag: %.1f s, %s of WAL",
		d.progress.changeCount.Swap(0), position, time.Duration(d.progress.lag.Swap(0)).Seconds(), humanize.IBytes(lagBytes))
	if err := d.session.checkSchemaUnchanged(ctx); !hasCode(err, pgerrcode.LockNotAvailable) {
		return err
	}
	return nil
}

// checkHistory takes a position before which no transaction remains. Once that is the applied position, the last repeated
// transaction must be the last that the target has. Otherwise the source has returned to an earlier state, such as a
// snapshot of its disk, and its positions stand for other transactions.
func (d *decoder) checkHistory(position pglogrepl.LSN) error {
	stored := d.session.state
	if d.isHistoryChecked || position < stored.appliedPosition {
		return nil
	}
	var expected commit
	if stored.lastCommit.position >= d.confirmedPosition {
		expected = stored.lastCommit
	}
	if stored.lastCommit.position != 0 && d.lastCommit != expected {
		return newOtherHistoryError(stored.appliedPosition)
	}
	d.isHistoryChecked, d.lastCommit = true, stored.lastCommit
	return nil
}

// advancePosition records that no transaction before position remains.
func (d *decoder) advancePosition(position pglogrepl.LSN) error {
	err := d.checkHistory(position)
	if err == nil && position > d.position {
		d.position = min(position, d.stopPosition)
		d.batch.endPosition, d.batch.lastCommit = d.position, d.lastCommit
	}
	return err
}

func (d *decoder) decodeMessage(ctx context.Context, data []byte) error {
	if data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
		if err != nil || d.begin != nil {
			return err
		}
		return d.advancePosition(keepalive.ServerWALEnd)
	}
	record, err := pglogrepl.ParseXLogData(data[1:])
	if err != nil {
		return err
	}
	message, err := pglogrepl.Parse(record.WALData)
	if err != nil {
		return err
	}
	switch m := message.(type) {
	case *pglogrepl.BeginMessage:
		return d.beginTransaction(m)
	case *pglogrepl.CommitMessage:
		d.begin, d.lastCommit = nil, commit{m.CommitLSN, m.CommitTime.UnixMicro()}
		return d.advancePosition(m.TransactionEndLSN)
	case *pglogrepl.RelationMessage:
		return d.decodeRelation(ctx, m)
	case *pglogrepl.InsertMessage:
		if r, changes := d.countChange(m.RelationID, len(data)); changes != nil {
			changes.insertRow(r.convertTuple(m.Tuple, false), nil)
		}
	case *pglogrepl.UpdateMessage:
		if r, changes := d.countChange(m.RelationID, len(data)); changes != nil {
			changes.updateRow(r.convertTuple(m.OldTuple, true), r.convertTuple(m.NewTuple, false))
		}
	case *pglogrepl.DeleteMessage:
		if r, changes := d.countChange(m.RelationID, len(data)); changes != nil {
			changes.deleteRow(r.convertTuple(m.OldTuple, true))
		}
	case *pglogrepl.TruncateMessage:
		return d.decodeTruncation(m.RelationIDs)
	}
	return nil
}

func (d *decoder) beginTransaction(m *pglogrepl.BeginMessage) error {
	if m.FinalLSN >= d.stopPosition {
		return d.advancePosition(d.stopPosition)
	}
	d.begin, d.batch.endPosition = m, 0
	if d.batch.firstCommitTime.IsZero() && m.FinalLSN >= d.position {
		d.batch.firstCommitTime = m.CommitTime
	}
	return d.checkHistory(m.FinalLSN)
}

// decodeRelation finds the columns by their order, since they may have had other names at the time of the change.
func (d *decoder) decodeRelation(ctx context.Context, m *pglogrepl.RelationMessage) error {
	r := d.relations[m.RelationID]
	var expectedNames []string
	if r.table != nil {
		expectedNames = slices.DeleteFunc(slices.Clone(r.member.ColumnNames), func(name string) bool { return !r.table.isPublished(name, d.session.canPublishGenerated()) })
	}
	hasName := func(sent *pglogrepl.RelationMessageColumn, name string) bool { return sent.Name == name }
	if r.table == nil || !slices.EqualFunc(m.Columns, expectedNames, hasName) {
		// A partition or column that has been dropped again is ignored.
		if err := d.session.checkSchemaUnchanged(ctx); err != nil || r.table == nil {
			return err
		}
	}
	r.tupleIndexes, r.isIdentity = nil, nil
	for columnIndex, c := range r.table.Columns {
		index := slices.Index(expectedNames, c.Name)
		if expectedNames == nil { // Release 0.4 recorded no order.
			index = slices.IndexFunc(m.Columns, func(sent *pglogrepl.RelationMessageColumn) bool { return hasName(sent, c.Name) })
		}
		if index < 0 || index >= len(m.Columns) {
			return newSchemaChangeError("a change lacks %s", r.table.describeColumn(c.Name))
		}
		isIdentity := m.Columns[index].Flags&isIdentityFlag != 0
		if !isIdentity && columnIndex < len(r.table.getIdentityColumns()) {
			return newSchemaChangeError("the replica identity of %s lacks column %s", r.member.Name, quoteName(c.Name))
		}
		r.tupleIndexes, r.isIdentity = append(r.tupleIndexes, index), append(r.isIdentity, isIdentity)
	}
	d.relations[m.RelationID] = r
	return nil
}

// needsTransaction is false if the table of r already has the current transaction.
func (d *decoder) needsTransaction(r relation) bool {
	return r.table != nil && d.begin.FinalLSN >= max(r.table.SnapshotPosition, d.session.state.appliedPosition)
}

// countChange returns the changes to which a message of sizeBytes belongs, or nil if it is skipped.
func (d *decoder) countChange(relationID uint32, sizeBytes int) (relation, *tableChanges) {
	r := d.relations[relationID]
	if !d.needsTransaction(r) {
		return r, nil
	}
	d.batch.changeCount++
	d.batch.sizeBytes += sizeBytes + changeOverheadBytes
	changes := d.batch.getChanges(r.table)
	changes.memberOID = r.member.OID
	return r, changes
}

// convertTuple returns nil for nil. An old tuple has values only for the replica identity.
func (r relation) convertTuple(tuple *pglogrepl.TupleData, isOld bool) row {
	if tuple == nil {
		return nil
	}
	values := make(row, len(r.tupleIndexes))
	for index, tupleIndex := range r.tupleIndexes {
		switch sent := tuple.Columns[tupleIndex]; {
		case sent.DataType == pglogrepl.TupleDataTypeToast || isOld && !r.isIdentity[index]:
			values[index] = unchangedValue
		case sent.DataType == pglogrepl.TupleDataTypeText:
			values[index] = types.NewBytes(sent.Data)
		}
	}
	return values
}

// decodeTruncation turns the truncation of some partitions of a table into a DELETE. It does not end the batch, which
// would apply frequent truncations more slowly than they arrive.
func (d *decoder) decodeTruncation(relationIDs []uint32) error {
	var names []string
	for _, relationID := range relationIDs {
		r, changes := d.countChange(relationID, 0)
		if changes == nil {
			continue
		}
		changes.discardMember()
		switch {
		case slices.ContainsFunc(r.table.Members, func(m member) bool { return m.IsLeaf && !slices.Contains(relationIDs, m.OID) }):
			if r.member.HasCollatedBounds {
				return fmt.Errorf("the source has truncated partition %s, whose bounds need a collation or an encoding that Ordex lacks. Run 'ordex migrate cancel' and start again", r.member.Name)
			}
			d.batch.addTruncation(truncation{[]string{r.table.Name}, r.member.Condition})
		case !slices.Contains(names, r.table.Name):
			names = append(names, r.table.Name)
		}
	}
	if names != nil {
		d.batch.addTruncation(truncation{tableNames: names})
	}
	return nil
}
