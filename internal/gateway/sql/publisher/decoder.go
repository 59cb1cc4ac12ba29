package publisher

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
	"ordex.invalid/ordex.git/internal/gateway/changelog"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

const (
	// pollRecordCount is the number of records between two calls of messageSink.pollClient.
	pollRecordCount = 4096
	scanPageBytes   = 1 << 20
	// rowCopyCount bounds the memory that the buffers and the text form of a row take for each of its stored bytes.
	rowCopyCount = 8
)

// messageSink receives the output of a decoder.
type messageSink interface {
	// sendMessage must not keep message.
	sendMessage(c commit, lsn uint64, message []byte) error
	// pollClient is called regularly, even while no message is sent.
	pollClient() error
}

// decoder turns the commits of a slot into messages.
type decoder struct {
	*Slots
	ctx     context.Context
	slot    *claimedSlot
	options outputOptions
	// position is the timestamp up to which all commits have been sent.
	position uint64
	// While the cursor is below awaitedTimestamp, the slot waits for the client, so later records are no progress.
	awaitedTimestamp uint64

	// storedCatalog and relations are those of the current commit.
	storedCatalog *feed.Catalog
	decodeCatalog func(*feed.Catalog) (*catalog.Catalog, error)
	relations     *relationSet
	// previousRelations is nil unless the current commit changes the catalog. definedRelations has its definitions, by index.
	previousRelations *relationSet
	definedRelations  map[uint64]*relation
	// missingNames has the absent publications, until a change has caused a warning about them.
	missingNames []string

	// interval has only the catalog edits that have not been applied.
	interval *metapb.ChangeInterval
	// timestamp is that of the current commit, which has emptied the truncated tables and attached the rows of the imported ones.
	timestamp           uint64
	truncated, imported []*relation
	changes             *commitChanges
	hasEvents           bool

	encoder        encoder
	evaluation     expr.Context
	oldRow, newRow rowBuffer
	memory         memoryAccount
	recordCount    int
}

// openDecoder claims a slot, and returns a decoder of the commits that end after startLSN, its cursor and the statement's earlier reads. The caller must close it.
func (s *Slots) openDecoder(ctx context.Context, slotName string, startLSN uint64, options map[string]string, sink messageSink) (d *decoder, err error) {
	d = &decoder{Slots: s, ctx: ctx, decodeCatalog: ddl.NewCatalogDecoder(), memory: memoryAccount{ctx: ctx, pool: s.Pool}}
	if d.slot, err = s.claimSlot(ctx, slotName); err != nil {
		return nil, err
	}
	if d.options, err = parseOutputOptions(options); err != nil {
		return nil, err
	}
	startTimestamp := max(changelog.ConvertToTimestamp(startLSN), d.slot.cursor.Load(), d.slot.finalCursor)
	interval, err := d.slot.ReadInterval(ctx, startTimestamp)
	if err != nil {
		return nil, err
	}
	if d.position = interval.After; d.position < startTimestamp {
		return nil, sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState, "the start position %s is ahead of this cluster's last commit", types.FormatText(types.LSN, types.NewLSN(startLSN))).
			WithHint("The position is from another cluster. Copy the tables again.")
	}
	if d.storedCatalog, err = d.slot.ReadCatalog(ctx, d.position); err != nil {
		return nil, err
	}
	d.evaluation.Environment, d.evaluation.Interrupter = s.host.NewEnvironment(0), expr.NewInterrupter(ctx)
	d.encoder = encoder{sink: sink, format: d.options.format, environment: &d.evaluation.Environment, descriptions: map[uint32]description{}}
	d.definedRelations = map[uint64]*relation{}
	d.changes = newCommitChanges(s.TempDirectory, &d.memory, d.reportProgress)
	if err := d.loadRelations(); err != nil {
		return nil, err
	}
	d.slot.decoderCount.Add(1)
	return d, nil
}

func (d *decoder) close() {
	d.slot.decoderCount.Add(-1)
	d.changes.reset()
	d.memory.reservation.Release(d.Pool)
}

func (d *decoder) reportProgress() error {
	if d.slot.cursor.Load() >= d.awaitedTimestamp {
		d.slot.recordCount.Add(1)
	}
	if d.recordCount++; d.recordCount%pollRecordCount != 0 {
		return nil
	}
	return cmp.Or(context.Cause(d.ctx), d.encoder.sink.pollClient())
}

// loadRelations follows each change of storedCatalog.
func (d *decoder) loadRelations() error {
	schema, err := d.decodeCatalog(d.storedCatalog)
	if err != nil {
		return err
	}
	d.missingNames = nil
	for _, name := range d.options.publicationNames {
		if err := context.Cause(d.ctx); err != nil {
			return err
		}
		if schema.ResolveObject(catalog.KindPublication, "", name) == nil {
			d.missingNames = append(d.missingNames, name)
		}
	}
	d.relations = newRelationSet(schema, d.options.publicationNames)
	return nil
}

// decodeInterval sends the commits of the interval that follows position.
func (d *decoder) decodeInterval() (err error) {
	if d.interval, err = d.slot.ReadInterval(d.ctx, d.position); err != nil {
		return err
	}
	d.memory.usedBytes = changelog.GetReadBufferBytes(d.interval) + retainedBytes
	d.memory.reservation.ShrinkTo(d.Pool, d.memory.usedBytes)
	if err := d.memory.ensureAvailable(0); err != nil {
		return err
	}
	if err := d.slot.ReadChanges(d.ctx, d.interval, d.addRecord); err != nil {
		return err
	}
	return d.advanceTo(d.interval.Through + 1)
}

func (d *decoder) addRecord(record storepb.ChangeRecord) error {
	err := d.advanceTo(record.Timestamp)
	for ; len(d.missingNames) > 0 && err == nil; d.missingNames = d.missingNames[1:] {
		err = d.reportProgress()
		d.host.SendWarning(sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState, `skipped loading publication "%s"`, d.missingNames[0]).
			WithDetail("The publication does not exist at this position of the change log."))
	}
	decodingError := record.VisitChanges(func(change storepb.Change) {
		if err == nil {
			err = cmp.Or(d.addChange(change), d.reportProgress())
		}
	})
	return cmp.Or(err, decodingError)
}

func (d *decoder) addChange(change storepb.Change) error {
	if event, isEvent := mutation.ParseEvent(change); isEvent {
		return cmp.Or(d.memory.ensureAvailable(rowCopyCount*len(change.Value)), d.addEvent(event, change))
	}
	indexID := encoding.GetIndexID(change.Key)
	r, err := d.relations.findRelation(indexID)
	// An escrow update may precede the schema change that has ended the publication of its index.
	if r == nil && err == nil && d.previousRelations.hasPrimaryIndex(indexID) {
		r, err = d.previousRelations.findRelation(indexID)
	}
	if r == nil || err != nil || r.rewriteTimestamp == d.timestamp {
		return err
	}
	return cmp.Or(d.memory.ensureAvailable(rowCopyCount*len(change.Value)), d.changes.addChange(change, indexID == r.GetPrimaryIndex().ID))
}

// advanceTo sends the commits before timestamp, and makes that the current one.
func (d *decoder) advanceTo(timestamp uint64) error {
	for {
		next, edits := timestamp, d.interval.CatalogEdits
		hasEdit := len(edits) > 0 && edits[0].Version <= timestamp
		if hasEdit {
			next = edits[0].Version
		}
		if d.timestamp < next {
			if err := d.sendCommit(); err != nil {
				return err
			}
			d.position, d.timestamp = next-1, next
		}
		if !hasEdit {
			return nil
		}
		d.interval.CatalogEdits = edits[1:]
		if err := d.applyCatalogEdit(edits[0]); err != nil {
			return err
		}
	}
}

// applyCatalogEdit also finds the tables whose rows the current commit replaces, by their new primary indexes.
func (d *decoder) applyCatalogEdit(edit *metapb.CatalogEdit) error {
	previousSchema := d.relations.schema
	d.previousRelations = d.relations
	d.storedCatalog = d.storedCatalog.Edit(edit)
	if err := d.loadRelations(); err != nil {
		return err
	}
	for _, stored := range edit.Tables {
		table, isTable := d.relations.schema.GetEntry(stored.Id).(*catalog.Table)
		previous, existed := previousSchema.GetEntry(stored.Id).(*catalog.Table)
		if !isTable || existed && previous.GetPrimaryIndex().ID == table.GetPrimaryIndex().ID {
			continue
		}
		r, err := d.relations.findRelation(table.GetPrimaryIndex().ID)
		switch {
		case err != nil:
			return err
		case r == nil:
		case d.isAttached(table.GetPrimaryIndex().ID):
			d.imported = append(d.imported, r)
		case existed && table.CopiedIndexID == previous.GetPrimaryIndex().ID:
			r.rewriteTimestamp = d.timestamp
		case existed && r.hasOperation(catalog.PublishTruncate):
			d.truncated = append(d.truncated, r)
		}
	}
	return nil
}

// isAttached reports whether the current commit makes the files of a job readable as the index.
func (d *decoder) isAttached(indexID uint32) bool {
	return slices.ContainsFunc(d.interval.Publications, func(publication *metapb.Publication) bool {
		return publication.Timestamp == d.timestamp && slices.Contains(publication.IndexIds, indexID)
	})
}

func (d *decoder) sendCommit() error {
	defer d.resetCommit()
	if d.changes.recordCount+len(d.truncated)+len(d.imported) == 0 {
		return nil
	}
	var err error
	if d.hasEvents {
		err = d.changes.sortEvents(d.previousRelations != nil)
	} else {
		err = d.changes.sortChanges(d.relations)
	}
	maxChangeCount := uint64(d.changes.stepCount + 1)
	if len(d.imported) > 0 {
		maxChangeCount = changelog.MaxMessageCount
	}
	commitTime := cmp.Or(commitclock.FindCommitTime(d.interval.Clock, d.timestamp), d.getIntervalStartTime())
	d.encoder.startTransaction(commit{d.timestamp, datetime.ConvertFromTime(time.UnixMicro(commitTime))}, maxChangeCount)
	for _, relations := range [][]*relation{d.truncated, d.imported} {
		slices.SortFunc(relations, func(a, b *relation) int { return cmp.Or(cmp.Compare(a.depth, b.depth), cmp.Compare(a.ID, b.ID)) })
	}
	if err == nil && len(d.truncated) > 0 {
		err = d.encoder.sendTruncation(d.truncated, 0)
	}
	if err == nil && d.hasEvents {
		err = d.sendEvents()
	} else if err == nil {
		err = d.changes.visitChanges(d.relations, d.sendChange)
	}
	for i := 0; i < len(d.imported) && err == nil; i++ {
		err = d.sendImportedRows(d.imported[i])
	}
	if err != nil {
		return err
	}
	return d.encoder.endTransaction()
}

func (d *decoder) resetCommit() {
	d.changes.reset()
	clear(d.definedRelations)
	d.truncated, d.imported, d.previousRelations, d.hasEvents = nil, nil, nil, false
}

// getIntervalStartTime stands in for the time of a commit that shares its sample of the clock with the previous interval.
func (d *decoder) getIntervalStartTime() int64 {
	if len(d.interval.Clock) == 0 {
		return d.interval.EndTime
	}
	return commitclock.GetSample(d.interval.Clock[0], 0).Time
}

// sendChange applies the row filters. As in PostgreSQL, an update of which only one row passes becomes an insert or a deletion.
func (d *decoder) sendChange(r *relation, change rowChange, part changeFlags) error {
	operation := [...]catalog.Operation{wasLive: catalog.PublishDelete, isLive: catalog.PublishInsert, isUpdate: catalog.PublishUpdate}[change.flags&isUpdate]
	if r.columnListError != nil || !r.hasOperation(operation) {
		return r.columnListError
	}
	oldRow, newRow, err := d.decodeRows(r, change)
	selectRow := func(row []types.Datum, flag changeFlags) []types.Datum {
		isPublished := false
		if err == nil && row != nil && (change.flags & part).hasAll(flag) {
			isPublished, err = r.isPublished(&d.evaluation, operation, row)
		}
		if !isPublished {
			return nil
		}
		return row
	}
	oldRow, newRow = selectRow(oldRow, wasLive), selectRow(newRow, isLive)
	if err != nil || oldRow == nil && newRow == nil {
		return err
	}
	return d.encoder.sendRowChange(r, oldRow, newRow)
}

// decodeRows returns the rows that change has. Only the replica identity of oldRow is meaningful.
func (d *decoder) decodeRows(r *relation, change rowChange) (oldRow, newRow []types.Datum, err error) {
	if change.flags.hasAll(isLive) {
		newRow, err = d.newRow.decodeEntry(r, change.key, change.value)
	}
	oldKey := change.oldKey
	if len(oldKey) == 0 {
		oldKey = change.key
	}
	switch {
	case err != nil || !change.flags.hasAll(wasLive):
	case len(change.oldValue) > 0:
		oldRow, err = d.oldRow.decodeEntry(r, oldKey, change.oldValue)
	case newRow != nil && len(change.oldKey) == 0:
		oldRow = newRow
	default:
		oldRow, err = d.oldRow.decodePrimaryKey(r, oldKey)
	}
	return oldRow, newRow, err
}

// sendImportedRows reads the snapshot of the current commit, which the slot pins. A second pin would outlast the invalidation of a blocked consumer.
func (d *decoder) sendImportedRows(r *relation) error {
	reader := d.Client.NewReader()
	defer reader.End()
	prefix := encoding.AppendIndexID(nil, r.GetPrimaryIndex().ID)
	scan := &kv.Scan{Start: prefix, End: encoding.AppendKeyEnd(slices.Clone(prefix)), PageBytes: scanPageBytes}
	err := reader.BeginUnpinnedAt(d.ctx, d.timestamp)
	for isComplete := !r.hasOperation(catalog.PublishInsert); err == nil && !isComplete; {
		if err := d.memory.ensureAvailable(rowCopyCount * scan.PageBytes); err != nil {
			return err
		}
		isComplete, err = reader.ReadPage(d.ctx, scan, nil, func(key, value []byte) error {
			return cmp.Or(d.sendChange(r, rowChange{flags: isLive, key: key, value: value}, isLive), d.reportProgress())
		})
	}
	if sqlerror.HasCode(err, route.ErrSnapshotTooOld.Code) {
		// The pin has ended with the slot, whose error has the reason.
		_, slotError := d.slot.ReadInterval(d.ctx, d.position)
		return cmp.Or(slotError, err)
	}
	return err
}
