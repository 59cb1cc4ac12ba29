package transaction

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

const (
	// snapshotNameFormat takes a checksum, a timestamp and the exporter's process ID.
	snapshotNameFormat = "%08X-%08X-%d"
	// exportPinDelay keeps an exported snapshot after its transaction, until the heartbeats of the importers have pinned it.
	exportPinDelay = 5 * metapb.HeartbeatInterval
)

// ErrExporterFailed refuses the import of a snapshot whose exporter awaits its ROLLBACK.
var ErrExporterFailed = sqlerror.New(pgerrcode.ObjectNotInPrerequisiteState, "could not import the requested snapshot").
	WithDetail("The transaction that exported it has failed.")

// ExportSnapshot returns a name for the current snapshot, and pins that until the transaction ends.
func (t *Transaction) ExportSnapshot(ctx context.Context, processID int32) (name string, err error) {
	if len(t.savepoints) > 0 {
		return "", sqlerror.New(pgerrcode.ActiveSQLTransaction, "cannot export a snapshot from a subtransaction")
	}
	if _, err := t.GetCatalog(ctx); err != nil {
		return "", err
	}
	if err := t.ConfirmSnapshot(ctx); err != nil {
		return "", err
	}
	if count := len(t.exportedSnapshots); count == 0 || t.reader.Snapshot().Timestamp < t.exportedSnapshots[count-1].Snapshot().Timestamp {
		t.exportedSnapshots = append(t.exportedSnapshots, t.reader.Clone())
		t.oldestExportedTimestamp.Store(t.reader.Snapshot().Timestamp)
	}
	return t.formatSnapshotName(t.reader.Snapshot().Timestamp, processID), nil
}

// ExportSlotSnapshot returns a name for the snapshot of reader, which stays exported until ReleaseSlotSnapshot.
func (t *Transaction) ExportSlotSnapshot(reader *kv.Reader, processID int32) string {
	t.slotTimestamp.Store(reader.Snapshot().Timestamp)
	return t.formatSnapshotName(reader.Snapshot().Timestamp, processID)
}

// ReleaseSlotSnapshot ends the reader of ExportSlotSnapshot.
func (t *Transaction) ReleaseSlotSnapshot(reader *kv.Reader) {
	t.slotTimestamp.Store(0)
	releaseExportedSnapshot(reader)
}

// IsExporting reports whether the session's exports include the snapshot at timestamp. Any goroutine may call it.
func (t *Transaction) IsExporting(timestamp uint64) bool {
	oldest := t.oldestExportedTimestamp.Load()
	return oldest != 0 && oldest <= timestamp || timestamp == t.slotTimestamp.Load()
}

// HasFailedAfterExport reports whether an error has ended that export, in a block that is still open. Any goroutine may call it.
func (t *Transaction) HasFailedAfterExport(timestamp uint64) bool {
	oldest := t.failedExportTimestamp.Load()
	return oldest != 0 && oldest <= timestamp
}

// formatSnapshotName returns the argument of ImportSnapshot. Its checksum covers the cluster's ID, so no other name
// follows from it.
func (t *Transaction) formatSnapshotName(timestamp uint64, processID int32) string {
	node := t.services.Client.Node
	if node.GetClusterVersion() < version.Correctness {
		return t.formatVersion4SnapshotName(timestamp)
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %d %d", uint64(node.ClusterID()), timestamp, processID))
	return fmt.Sprintf(snapshotNameFormat, binary.BigEndian.Uint32(digest[:]), timestamp, processID)
}

// formatVersion4SnapshotName returns what the gateways of release 0.4 expect: a part of the cluster's ID, and no process ID.
func (t *Transaction) formatVersion4SnapshotName(timestamp uint64) string {
	return fmt.Sprintf(snapshotNameFormat, uint32(t.services.Client.Node.ClusterID()), timestamp, 1)
}

// releaseExportedSnapshot ends a reader whose snapshot other sessions may have imported.
func releaseExportedSnapshot(reader *kv.Reader) { time.AfterFunc(exportPinDelay, reader.End) }

func (t *Transaction) endSnapshotSharing() {
	for _, reader := range t.exportedSnapshots {
		releaseExportedSnapshot(reader)
	}
	t.oldestExportedTimestamp.Store(0)
	t.failedExportTimestamp.Store(0)
	t.importedTimestamp, t.exportedSnapshots = 0, nil
}

// CheckSnapshotChoice returns an error unless command may still determine the one snapshot of the transaction.
func (t *Transaction) CheckSnapshotChoice(command string) error {
	switch {
	case t.isSnapshotUsed || len(t.savepoints) > 0:
		return sqlerror.New(pgerrcode.ActiveSQLTransaction, command+" must be called before any query")
	case t.IsReadCommitted():
		return sqlerror.New(pgerrcode.FeatureNotSupported, command+" needs a transaction with isolation level SERIALIZABLE or REPEATABLE READ")
	case t.settings.Current.ReadTime != nil:
		return sqlerror.NewUnsupported(command + " while ordex.read_time is set")
	}
	return nil
}

// FixSnapshot follows CheckSnapshotChoice. It takes the transaction's snapshot, and returns its timestamp.
func (t *Transaction) FixSnapshot(ctx context.Context) (timestamp uint64, err error) {
	t.dropSnapshot()
	if _, err := t.GetCatalog(ctx); err != nil {
		return 0, err
	}
	return t.reader.Snapshot().Timestamp, t.UseSnapshot(ctx)
}

// ImportSnapshot runs SET TRANSACTION SNAPSHOT. sendSignal reaches the exporting session.
func (t *Transaction) ImportSnapshot(ctx context.Context, name string, sendSignal func(context.Context, *metapb.SessionSignal) (bool, error)) error {
	if err := t.CheckSnapshotChoice("SET TRANSACTION SNAPSHOT"); err != nil {
		return err
	}
	var timestamp uint64
	var processID int32
	_, err := fmt.Sscanf(name, "%X-%X-%d", new(uint32), &timestamp, &processID)
	// A name from before 'admin upgrade' outlasts that, and has no process ID.
	isFromVersion4 := name == t.formatVersion4SnapshotName(timestamp)
	isExported := err == nil && timestamp != 0 && (isFromVersion4 || name == t.formatSnapshotName(timestamp, processID))
	if isExported && !isFromVersion4 {
		isExported, err = sendSignal(ctx, &metapb.SessionSignal{ProcessId: processID, ExportedTimestamp: timestamp})
		if errors.Is(err, ErrExporterFailed) {
			return err
		}
		// The exporter of a gateway that does not answer may still be open.
		isExported = isExported || err != nil
	} else if isExported && t.services.Client.Node.GetClusterVersion() >= version.Correctness {
		// Such a name has no checksum either, so it needs an exporter that answers.
		if isExported, err = sendSignal(ctx, &metapb.SessionSignal{ExportedTimestamp: timestamp}); !isExported && err != nil {
			return sqlerror.Newf(pgerrcode.SystemError, `not every gateway has answered whether it exports snapshot "%s"`, name)
		}
	}
	if isExported {
		t.importedTimestamp = timestamp
		if _, err := t.FixSnapshot(ctx); !sqlerror.HasCode(err, pgerrcode.SnapshotTooOld) {
			return err
		}
	}
	return sqlerror.Newf(pgerrcode.UndefinedObject, `snapshot "%s" does not exist`, name)
}
