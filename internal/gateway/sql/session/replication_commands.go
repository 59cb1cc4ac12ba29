package session

import (
	"fmt"
	"strconv"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/changelog"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/publisher"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

// AcceptReplicationCommands follows OpenSession for a client with the startup parameter replication=database.
func (s *Session) AcceptReplicationCommands() error {
	s.acceptsReplicationCommands = true
	return s.openSlots(s.engine.services.Schemas.GetLatestCatalog())
}

func (s *Session) closeReplication() {
	s.releaseSlotSnapshot()
	if s.slots != nil {
		s.slots.Close()
	}
}

func (s *Session) releaseSlotSnapshot() {
	if s.slotSnapshot != nil {
		s.transaction.ReleaseSlotSnapshot(s.slotSnapshot)
		s.slotSnapshot = nil
	}
}

// commandResult is the one row of a replication command. It is empty for a command without rows.
type commandResult struct {
	columns []planner.ResultColumn
	row     []types.Datum
}

// executeReplicationCommand does nothing but end an exported snapshot if text is SQL.
func (s *Session) executeReplicationCommand(text string) (isCommand bool, err error) {
	s.releaseSlotSnapshot()
	command, err := publisher.ParseCommand(text)
	switch {
	case command.Name == "" || err != nil:
		return command.Name != "", err
	case s.GetStatus() == transaction.StatusFailed:
		return true, errTransactionFailed
	}
	// As in PostgreSQL, statement_timeout does not apply.
	values := *s.settings.Current
	values.StatementTimeout = 0
	s.backend.BeginStatement(text, &values)
	defer s.backend.EndStatement()
	result, err := s.runReplicationCommand(command)
	if err := s.slots.EndStatement(s.getContext(), err); err != nil {
		return true, err
	}
	if result.columns != nil {
		s.client.BeginRows(result.columns, nil, &types.Environment{})
		if _, err := s.client.SendRow(result.row, false); err != nil {
			return true, err
		}
	}
	return true, s.client.SendCompletion(command.Name, NoRowCount)
}

func (s *Session) runReplicationCommand(command publisher.Command) (result commandResult, err error) {
	ctx := s.getContext()
	view, err := s.engine.services.Client.RefreshView(ctx)
	if err != nil {
		return result, err
	}
	schema, err := s.engine.services.Schemas.DecodeCatalog(view.Catalog)
	if err == nil {
		err = s.openSlots(schema)
	}
	if err != nil {
		return result, err
	}
	switch command.Name {
	case publisher.IdentifySystem:
		result.columns = newTextColumns("systemid", "timeline", "xlogpos", "dbname")
		result.columns[1].Type = types.Int8
		systemID := strconv.FormatInt(s.engine.getSystemID(), 10)
		result.row = []types.Datum{types.NewText(systemID), types.NewInt(1), formatLSN(changelog.ConvertToLSN(view.Timestamp)), types.NewText(catalog.DatabaseName)}
	case publisher.CreateSlot:
		return s.createSlot(command)
	case publisher.AlterSlot:
		// Its options have no effect, so only the slot is checked.
		_, err = s.slots.AdvanceSlot(ctx, command.SlotName, 0)
	case publisher.DropSlot:
		err = s.slots.DropSlot(ctx, command.SlotName, command.Waits)
	case publisher.StartReplication:
		if s.GetStatus() != transaction.StatusIdle {
			return result, sqlerror.New(pgerrcode.ActiveSQLTransaction, command.Name+" cannot run inside a transaction block")
		}
		if err = s.slots.StreamChanges(ctx, command, s.client, s.settings.Current.ReplicationTimeout); err == nil {
			err = s.client.SendCompletion("COPY", 0)
		}
	}
	return result, err
}

// createSlot takes an ordinary snapshot once the slot is active, and starts the slot there.
func (s *Session) createSlot(command publisher.Command) (result commandResult, err error) {
	ctx, isInBlock := s.getContext(), s.GetStatus() != transaction.StatusIdle
	description := fmt.Sprintf("%s ... (SNAPSHOT '%s')", command.Name, command.SnapshotAction)
	switch {
	case command.SnapshotAction == publisher.SnapshotExport && isInBlock:
		err = sqlerror.New(pgerrcode.ActiveSQLTransaction, description+" must not be called inside a transaction")
	case command.SnapshotAction == publisher.SnapshotUse && !isInBlock:
		err = sqlerror.New(pgerrcode.NoActiveSQLTransaction, description+" must be called inside a transaction")
	case command.SnapshotAction == publisher.SnapshotUse:
		err = s.transaction.CheckSnapshotChoice(description)
	}
	if err == nil {
		_, err = s.slots.CreateSlot(ctx, command.SlotName, command.PluginName, command.IsTemporary)
	}
	timestamp, snapshotName := uint64(0), types.Null
	if err == nil && command.SnapshotAction == publisher.SnapshotUse {
		timestamp, err = s.transaction.FixSnapshot(ctx)
	} else if err == nil && command.SnapshotAction == publisher.SnapshotExport {
		s.slotSnapshot = s.engine.services.Client.NewReader()
		err = s.slotSnapshot.Begin(ctx)
		timestamp = s.slotSnapshot.Snapshot().Timestamp
		snapshotName = types.NewText(s.transaction.ExportSlotSnapshot(s.slotSnapshot, s.backend.ProcessID))
	}
	if err != nil {
		return result, err
	}
	lsn, err := s.slots.AdvanceSlot(ctx, command.SlotName, changelog.ConvertToLSN(timestamp))
	return commandResult{
		columns: newTextColumns("slot_name", "consistent_point", "snapshot_name", "output_plugin"),
		row:     []types.Datum{types.NewText(command.SlotName), formatLSN(lsn), snapshotName, types.NewText(command.PluginName)},
	}, err
}

func formatLSN(lsn uint64) types.Datum {
	return types.NewText(types.FormatText(types.LSN, types.NewLSN(lsn)))
}
