package pgcatalog

import (
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// listedLock has the relation and the key of a wait for a row.
type listedLock struct {
	*metapb.LockStatus
	relation, key types.Datum
}

func listLocks(objects *Objects, ctx *expr.Context) ([]listedLock, error) {
	const lockBytes = 256
	locks, err := ctx.Session.(Source).ListLocks()
	if err != nil {
		return nil, err
	}
	listed, sizeBytes := make([]listedLock, len(locks)), lockBytes*len(locks)
	for index, lock := range locks {
		listed[index].LockStatus = lock
		if table, _, key := objects.describeKey(ctx, lock.Key); table != nil {
			listed[index].relation, listed[index].key = newOID(table.ID), key
			sizeBytes += len(lock.Key) + len(key.Bytes())
		}
	}
	return listed, ctx.Retain(sizeBytes)
}

// describeLock shows a wait for a row as one for the transaction that holds it, as PostgreSQL does.
func describeLock(_ *Objects, lock listedLock) row {
	result := row{
		"locktype": types.NewText(lock.GetTypeName()), "pid": newInt(lock.Owner.ProcessId),
		"granted": types.NewBool(lock.WaitTime == 0), "waitstart": newTime(lock.WaitTime), "relation": lock.relation, "key": lock.key,
	}
	switch key := lock.AdvisoryLock.Decode(); {
	case lock.ObjectId != 0:
		result["database"], result["mode"] = newInt(1), types.NewText(lock.ObjectMode.GetName())
		result["relation"] = newOID(lock.ObjectId)
	case key.PartCount == metapb.TableLockPartCount:
		result["database"], result["mode"] = newInt(1), types.NewText(key.GetModeName())
		result["relation"] = newOID(uint32(key.Value))
	case lock.AdvisoryLock != nil:
		result["database"], result["mode"] = newInt(1), types.NewText(key.GetModeName())
		result["classid"], result["objid"], result["objsubid"] = newInt(uint32(key.Value>>32)), newInt(uint32(key.Value)), newInt(key.PartCount)
	case len(lock.Blockers) > 0:
		result["transactionid"], result["mode"] = newInt(int64(lock.Blockers[0].TransactionId)), types.NewText("ShareLock")
	default:
		result["transactionid"] = newInt(int64(lock.Owner.TransactionId))
	}
	return result
}
