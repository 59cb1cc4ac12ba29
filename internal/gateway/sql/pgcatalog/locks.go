package pgcatalog

import (
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

func listLocks(ctx *expr.Context) ([]*metapb.LockStatus, error) {
	const lockBytes = 256
	locks, err := ctx.Session.(Source).ListLocks()
	if err != nil {
		return nil, err
	}
	return locks, ctx.Retain(lockBytes * len(locks))
}

// describeLock shows a wait for a row as one for the transaction that holds it, as PostgreSQL does.
func describeLock(lock *metapb.LockStatus) row {
	result := row{
		"locktype": types.NewText(lock.GetTypeName()), "pid": newInt(lock.Owner.ProcessId),
		"granted": types.NewBool(lock.WaitTime == 0), "waitstart": newTime(lock.WaitTime),
	}
	switch key := lock.AdvisoryLock.Decode(); {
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
