package transaction

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

const (
	// snapshotNameFormat takes a checksum and a timestamp.
	snapshotNameFormat = "%08X-%08X-1"
	// exportPinDelay keeps an exported snapshot after its transaction, until the heartbeats of the importers have pinned it.
	exportPinDelay = 5 * metapb.HeartbeatInterval
)

// ExportSnapshot returns a name for the current snapshot, and pins that until the transaction ends.
func (t *Transaction) ExportSnapshot(ctx context.Context) (name string, err error) {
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
	}
	return t.FormatSnapshotName(t.reader.Snapshot().Timestamp), nil
}

// FormatSnapshotName returns the argument of ImportSnapshot for timestamp. Its checksum covers the cluster's ID, so no other
// name follows from it. The gateways of release 0.4 expect a part of that ID instead.
func (t *Transaction) FormatSnapshotName(timestamp uint64) string {
	node := t.services.Client.Node
	checksum := uint32(node.ClusterID())
	if node.GetClusterVersion() >= version.Correctness {
		digest := sha256.Sum256(fmt.Appendf(nil, "%d %d", uint64(node.ClusterID()), timestamp))
		checksum = binary.BigEndian.Uint32(digest[:])
	}
	return fmt.Sprintf(snapshotNameFormat, checksum, timestamp)
}

// ReleaseExportedSnapshot ends a reader whose snapshot other sessions may have imported.
func ReleaseExportedSnapshot(reader *kv.Reader) { time.AfterFunc(exportPinDelay, reader.End) }

func (t *Transaction) endSnapshotSharing() {
	for _, reader := range t.exportedSnapshots {
		ReleaseExportedSnapshot(reader)
	}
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

// ImportSnapshot runs SET TRANSACTION SNAPSHOT.
func (t *Transaction) ImportSnapshot(ctx context.Context, name string) error {
	if err := t.CheckSnapshotChoice("SET TRANSACTION SNAPSHOT"); err != nil {
		return err
	}
	var timestamp uint64
	if _, err := fmt.Sscanf(name, "%X-%X-1", new(uint32), &timestamp); err == nil && timestamp != 0 && name == t.FormatSnapshotName(timestamp) {
		t.importedTimestamp = timestamp
		if _, err := t.FixSnapshot(ctx); !sqlerror.HasCode(err, pgerrcode.SnapshotTooOld) {
			return err
		}
	}
	return sqlerror.Newf(pgerrcode.UndefinedObject, `snapshot "%s" does not exist`, name)
}
