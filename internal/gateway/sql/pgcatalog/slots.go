package pgcatalog

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/changelog"
)

// SlotSource gives a session's access to the replication slots and to its snapshot.
type SlotSource interface {
	ListSlots() ([]*metapb.Slot, error)
	// GetSlots checks the privilege REPLICATION.
	GetSlots() (Slots, error)
	ExportSnapshot() (name string, err error)
	GetCurrentLSN() (uint64, error)
	// GetLastRecovery returns the position of the last 'ordex admin recover', or 0. systemID is 0 if meta does not report that.
	GetLastRecovery() (systemID int64, lsn uint64, err error)
	GetExternalTransactionID() (uint64, error)
}

// Slots changes the replication slots.
type Slots interface {
	CreateSlot(ctx context.Context, name, pluginName string, isTemporary bool) (lsn uint64, err error)
	DropSlot(ctx context.Context, name string, waits bool) error
	AdvanceSlot(ctx context.Context, name string, targetLSN uint64) (lsn uint64, err error)
	ReadSlot(ctx context.Context, read SlotRead) error
}

// SlotRead is a call of pg_logical_slot_get_binary_changes or its variant that only peeks.
type SlotRead struct {
	SlotName string
	// The read ends with the last commit up to MaxLSN, or with the one that reaches MaxMessageCount. 0 is no limit.
	MaxLSN          uint64
	MaxMessageCount int
	Options         map[string]string
	AdvancesSlot    bool
	VisitMessage    func(lsn uint64, transactionID uint32, message []byte) error
}

var (
	slotsRelation = newSessionRelation(`slot_name name, plugin name pgoutput, slot_type text logical, datoid oid 1, database name ordex, temporary bool,
		active bool, active_pid int4, xmin int8, catalog_xmin int8, restart_lsn pg_lsn, confirmed_flush_lsn pg_lsn, wal_status text reserved, safe_wal_size int8,
		two_phase bool f, two_phase_at pg_lsn, inactive_since timestamptz, conflicting bool f, invalidation_reason text, failover bool f, synced bool f`,
		func(ctx *expr.Context) ([]*metapb.Slot, error) { return ctx.Session.(Source).ListSlots() }, describeSlot)

	// The last parameters are twophase and failover. No transaction is prepared, and every slot survives a failover.
	createSlotFunction = newSlotFunction("slot_name name, lsn pg_lsn", []types.Type{types.Text, types.Text, types.Bool, types.Bool, types.Bool},
		func(ctx context.Context, slots Slots, arguments []types.Datum) (uint64, error) {
			return slots.CreateSlot(ctx, string(arguments[0].Bytes()), arguments[1].Text(), arguments[2].Bool())
		})
	advanceSlotFunction = newSlotFunction("slot_name name, end_lsn pg_lsn", []types.Type{types.Text, types.LSN},
		func(ctx context.Context, slots Slots, arguments []types.Datum) (uint64, error) {
			return slots.AdvanceSlot(ctx, string(arguments[0].Bytes()), arguments[1].LSN())
		})
)

// lastRecoveryFunction lets 'ordex migrate' detect discarded commits. It keeps no slot in the cluster, which a recovery would invalidate.
var lastRecoveryFunction = &RecordFunction{
	Columns: parseColumns("system_id int8, lsn pg_lsn"), isVolatile: true,
	visitRows: func(_ *Objects, ctx *expr.Context, _ []types.Datum, visit func(...types.Datum) error) error {
		systemID, lsn, err := ctx.Session.(Source).GetLastRecovery()
		if err != nil {
			return err
		}
		return visit(types.NewInt(systemID), types.NewLSN(lsn))
	},
}

func describeSlot(slot *metapb.Slot) row {
	result := row{"slot_name": types.NewText(slot.Name), "temporary": types.NewBool(slot.IsTemporary), "active": types.NewBool(slot.OwnerId != 0)}
	if slot.OwnerId != 0 {
		result["active_pid"] = newInt(slot.OwnerProcessId)
	}
	switch lsn := types.NewLSN(changelog.ConvertToLSN(slot.Cursor)); slot.State {
	case metapb.SlotActive:
		result["confirmed_flush_lsn"], result["restart_lsn"], result["catalog_xmin"] = lsn, lsn, newInt(changelog.ConvertToTransactionID(slot.Cursor))
	case metapb.SlotInvalid:
		result["confirmed_flush_lsn"], result["wal_status"], result["invalidation_reason"] = lsn, types.NewText("lost"), types.NewText(slot.Problem)
	}
	return result
}

// newSlotFunction returns a function with two required arguments, whose result is the first of them and an LSN.
func newSlotFunction(columns string, parameters []types.Type, run func(context.Context, Slots, []types.Datum) (uint64, error)) *RecordFunction {
	return &RecordFunction{
		Columns: parseColumns(columns), parameters: parameters, requiredCount: 2, isVolatile: true,
		visitRows: func(_ *Objects, ctx *expr.Context, arguments []types.Datum, visit func(...types.Datum) error) error {
			if arguments[0].IsNull() || arguments[1].IsNull() {
				return visit(types.Null, types.Null)
			}
			slots, err := ctx.Session.(Source).GetSlots()
			if err != nil {
				return err
			}
			lsn, err := run(ctx.Session.GetStatementContext(), slots, arguments)
			return cmp.Or(err, visit(arguments[0], types.NewLSN(lsn)))
		},
	}
}

func newSlotChangesFunction(advancesSlot bool) *RecordFunction {
	parameters := []types.Type{types.Text, types.LSN, types.Int4}
	return &RecordFunction{
		Columns: parseColumns("lsn pg_lsn, xid int8, data bytea"), parameters: parameters, requiredCount: len(parameters), isVariadic: true, isVolatile: true,
		visitRows: func(_ *Objects, ctx *expr.Context, arguments []types.Datum, visit func(...types.Datum) error) error {
			read := SlotRead{SlotName: string(arguments[0].Bytes()), Options: map[string]string{}, AdvancesSlot: advancesSlot}
			read.VisitMessage = func(lsn uint64, transactionID uint32, message []byte) error {
				return visit(types.NewLSN(lsn), newInt(transactionID), types.NewBytes(message))
			}
			if !arguments[1].IsNull() {
				read.MaxLSN = arguments[1].LSN()
			}
			if !arguments[2].IsNull() {
				read.MaxMessageCount = int(arguments[2].Int())
			}
			for option := range slices.Chunk(arguments[len(parameters):], 2) {
				if len(option) < 2 {
					return sqlerror.New(pgerrcode.InvalidParameterValue, "the options must be pairs of a name and a value")
				}
				read.Options[option[0].Text()] = option[1].Text()
			}
			slots, err := ctx.Session.(Source).GetSlots()
			if err != nil {
				return err
			}
			return slots.ReadSlot(ctx.Session.GetStatementContext(), read)
		},
	}
}

func newDropSlotCall(_ *Objects, name string, arguments []expr.Expr) (expr.Expr, error) {
	return expr.NewVolatileCall(name, types.Void, []types.Type{types.Text}, arguments, func(ctx *expr.Context, values []types.Datum) (types.Datum, error) {
		slots, err := ctx.Session.(Source).GetSlots()
		if err == nil {
			err = slots.DropSlot(ctx.Session.GetStatementContext(), string(values[0].Bytes()), false)
		}
		return types.NewText(""), err
	})
}

func newCurrentLSNCall(_ *Objects, name string, arguments []expr.Expr) (expr.Expr, error) {
	return expr.NewVolatileCall(name, types.LSN, nil, arguments, func(ctx *expr.Context, _ []types.Datum) (types.Datum, error) {
		lsn, err := ctx.Session.(Source).GetCurrentLSN()
		return types.NewLSN(lsn), err
	})
}

func newExportSnapshotCall(_ *Objects, name string, arguments []expr.Expr) (expr.Expr, error) {
	return expr.NewVolatileCall(name, types.Text, nil, arguments, func(ctx *expr.Context, _ []types.Datum) (types.Datum, error) {
		snapshotName, err := ctx.Session.(Source).ExportSnapshot()
		return types.NewText(snapshotName), err
	})
}

func newTransactionNumberCall(_ *Objects, name string, arguments []expr.Expr) (expr.Expr, error) {
	return expr.NewVolatileCall(name, types.Int8, nil, arguments, func(ctx *expr.Context, _ []types.Datum) (types.Datum, error) {
		id, err := ctx.Session.(Source).GetExternalTransactionID()
		return types.NewInt(int64(id)), err
	})
}
