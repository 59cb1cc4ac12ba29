package migrate

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

const (
	beginSnapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY"
	// A relation is read in parts of at least minPartBytes, and in at most maxPartCount.
	minPartBytes = 32 << 20
	maxPartCount = 4096
	// maxFailedScanCount is how often a table is read without a lock, which would delay the application.
	maxFailedScanCount = 2
)

var errRewritten = errors.New("the source has truncated or rewritten it since the snapshot")

// snapshot is a pool of connections that all see the same rows.
type snapshot struct {
	connections chan *pgx.Conn
	// position is set for the snapshot of a slot or a locked table. It has the transactions whose commit records start before that.
	position pglogrepl.LSN
	// owners has the roles that read the leaves with these names. The role of the connections reads any other.
	owners map[string]leafOwner
}

// openSnapshot runs statement in the transaction of each connection. tables are those of the source that it can read.
func (o Options) openSnapshot(ctx context.Context, dsn string, settings map[string]string, statement string, tables []*table) (*snapshot, error) {
	result := &snapshot{connections: make(chan *pgx.Conn, o.getConnectionCount())}
	for range cap(result.connections) {
		connection, err := connect(ctx, dsn, settings)
		if err == nil {
			result.connections <- connection
			result.owners, err = createOwnerFunctions(ctx, connection, tables)
		}
		if err == nil {
			err = executeStatement(ctx, connection, beginSnapshot+"; "+statement+"; SAVEPOINT unlocked")
		}
		if err != nil {
			result.close(ctx)
			return nil, err
		}
	}
	return result, nil
}

func (o Options) importSnapshot(ctx context.Context, name string, tables []*table) (*snapshot, error) {
	return o.openSnapshot(ctx, o.SourceDSN, sourceSettings, "SET TRANSACTION SNAPSHOT "+sqlclient.QuoteText(name)+"; SELECT", tables)
}

// createSlot returns the snapshot of a new slot, which is temporary if slotName is empty. It waits for the source's open write transactions.
func (o Options) createSlot(ctx context.Context, slotName string, tables []*table) (*snapshot, error) {
	connection, err := o.connectForReplication(ctx)
	if err != nil {
		return nil, err
	}
	defer connection.Close(ctx)
	options := pglogrepl.CreateReplicationSlotOptions{Temporary: slotName == "", SnapshotAction: "EXPORT_SNAPSHOT"}
	if options.Temporary {
		slotName = "ordex_snapshot_" + strings.ToLower(rand.Text())
	}
	slot, err := pglogrepl.CreateReplicationSlot(ctx, connection, slotName, "pgoutput", options)
	if err != nil {
		return nil, err
	}
	position, err := pglogrepl.ParseLSN(slot.ConsistentPoint)
	if err != nil {
		return nil, err
	}
	result, err := o.importSnapshot(ctx, slot.SnapshotName, tables)
	if err == nil {
		result.position = position
	}
	return result, err
}

func (s *session) recordFailedScan(t *table) {
	s.failedScanCounts[t.Name]++
	s.reportProgress("Table %s needs another snapshot: %v", t.Name, errRewritten)
}

// findOftenRewrittenTable returns nil, or a table that needs lockTable.
func (s *session) findOftenRewrittenTable(tables []*table) *table {
	if index := slices.IndexFunc(tables, func(t *table) bool { return s.failedScanCounts[t.Name] >= maxFailedScanCount }); index >= 0 {
		return tables[index]
	}
	return nil
}

// lockTable returns a snapshot of only t, which the source cannot truncate or rewrite until it is closed. A slot cannot
// give that: its creation would wait for a TRUNCATE that waits for the lock. Instead, the writers of t are excluded while
// the snapshot and its position are taken. It has one connection, since another would queue behind a waiting TRUNCATE.
func (s *session) lockTable(ctx context.Context, t *table) (*snapshot, error) {
	s.reportProgress("Locking table %s in the source against TRUNCATE while it is read", t.Name)
	var names []string
	for _, m := range t.Members {
		names = append(names, "ONLY "+m.Name)
	}
	options, lockStatement := s.Options, "; LOCK "+strings.Join(names, ", ")
	options.ConnectionCount = 1
	result, err := options.openSnapshot(ctx, s.SourceDSN, sourceSettings, setLockTimeout+lockStatement+" IN ACCESS SHARE MODE", []*table{t})
	if err != nil {
		return nil, err
	}
	return result, result.withConnection(ctx, func(connection *pgx.Conn) (err error) {
		if err = executeStatement(ctx, connection, lockStatement+" IN SHARE MODE; SELECT"); err == nil {
			result.position, err = s.emitMarker(ctx)
		}
		return err
	})
}

// close requires that no connection is in use. It accepts nil.
func (s *snapshot) close(ctx context.Context) {
	for s != nil && len(s.connections) > 0 {
		connection := <-s.connections
		s.dropViews(ctx, connection)
		_ = connection.Close(ctx)
	}
}

// withConnection releases the table locks of use. A TRUNCATE that waited for them would block the other connections for good.
func (s *snapshot) withConnection(ctx context.Context, use func(*pgx.Conn) error) error {
	connection := <-s.connections
	defer func() { s.connections <- connection }()
	err := cmp.Or(use(connection), executeStatement(ctx, connection, "ROLLBACK TO unlocked"))
	if len(s.owners) > 0 {
		return cmp.Or(err, connection.DeallocateAll(ctx))
	}
	return err
}

// copyRows writes the rows of query in COPY's text format, one in each call of Write.
func (s *snapshot) copyRows(ctx context.Context, output io.Writer, query string) (rowCount int64, err error) {
	var tag pgconn.CommandTag
	err = s.withConnection(ctx, func(connection *pgx.Conn) (err error) {
		tag, err = connection.PgConn().CopyTo(ctx, output, "COPY ("+query+") TO STDOUT")
		return err
	})
	return tag.RowsAffected(), err
}

// tableScan is the way to read a table of the source in parallel.
type tableScan struct {
	// leafNames has the partitions with rows, and partQueries a query for each interval of a partition's blocks.
	leafNames, partQueries []string
	// sizeBytes includes TOAST.
	sizeBytes int64
}

func (s *snapshot) planScan(ctx context.Context, t *table) (scan tableScan, err error) {
	for _, m := range t.Members {
		var blockCount, sizeBytes int64
		err := s.withConnection(ctx, func(connection *pgx.Conn) error {
			return connection.QueryRow(ctx, "SELECT pg_relation_size($1::text) / current_setting('block_size')::int, pg_table_size($1::text)", m.Name).Scan(&blockCount, &sizeBytes)
		})
		if err != nil {
			return scan, err
		} else if blockCount == 0 {
			continue
		}
		scan.leafNames = append(scan.leafNames, m.Name)
		scan.sizeBytes += sizeBytes
		partCount := min(sizeBytes/minPartBytes+1, maxPartCount/int64(len(t.Members))+1, blockCount)
		for index := range partCount {
			scan.partQueries = append(scan.partQueries,
				s.formatLeafQuery(t, m.Name, fmt.Sprintf("WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)'", blockCount*index/partCount, blockCount*(index+1)/partCount)))
		}
	}
	return scan, nil
}

// checkScan follows the reads of t. A snapshot that precedes a TRUNCATE sees no rows, but still sees the old file in pg_class.
func (s *snapshot) checkScan(ctx context.Context, t *table) error {
	return s.withConnection(ctx, func(connection *pgx.Conn) error {
		isRewritten, err := queryValue[bool](ctx, connection, "SELECT EXISTS (SELECT FROM pg_class WHERE oid = ANY ($1) AND relfilenode <> pg_relation_filenode(oid))", t.listMemberOIDs())
		if isRewritten {
			return errRewritten
		}
		return err
	})
}
