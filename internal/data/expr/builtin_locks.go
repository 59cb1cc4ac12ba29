package expr

import (
	"strings"

	"ordex.invalid/ordex.git/internal/data/types"
)

// AdvisoryLock is what the name and the arguments of an advisory lock function say.
type AdvisoryLock struct {
	// Value is the bigint argument, or has the first of two integers in its upper half.
	Value                         int64
	ArgumentCount                 int
	IsShared, IsForSession, Waits bool
}

// LockSession is the part of a Session that the lock functions need.
type LockSession interface {
	AcquireAdvisoryLock(lock AdvisoryLock) (isGranted bool, err error)
	ReleaseAdvisoryLock(lock AdvisoryLock) (wasHeld bool, err error)
	ReleaseAllAdvisoryLocks() error
	// ListBlockers returns the process IDs of the sessions whose locks a session waits for.
	ListBlockers(processID int32) ([]int32, error)
}

func (r registry) addLockFunctions() {
	for _, suffix := range []string{"", "_shared"} {
		for _, scope := range []string{"", "xact_"} {
			r.addAdvisoryFunction("pg_advisory_"+scope+"lock"+suffix, types.Void, LockSession.AcquireAdvisoryLock)
			r.addAdvisoryFunction("pg_try_advisory_"+scope+"lock"+suffix, types.Bool, LockSession.AcquireAdvisoryLock)
		}
		r.addAdvisoryFunction("pg_advisory_unlock"+suffix, types.Bool, LockSession.ReleaseAdvisoryLock)
	}
	r.addVolatile("pg_advisory_unlock_all", types.Void, func(ctx *Context, _ arguments) (types.Datum, error) {
		return types.NewText(""), ctx.Session.(LockSession).ReleaseAllAdvisoryLocks()
	})
	r.addVolatile("pg_blocking_pids", types.Int4.Array(), func(ctx *Context, values arguments) (types.Datum, error) {
		processIDs, err := ctx.Session.(LockSession).ListBlockers(int32(values[0].Int()))
		elements := make([]types.Datum, len(processIDs))
		for i, processID := range processIDs {
			elements[i] = types.NewInt(int64(processID))
		}
		return types.NewArray(elements), err
	}, types.Int4)
}

func (r registry) addAdvisoryFunction(name string, result types.Type, call func(LockSession, AdvisoryLock) (bool, error)) {
	for _, parameters := range [][]types.Type{{types.Int8}, {types.Int4, types.Int4}} {
		r.addVolatile(name, result, func(ctx *Context, values arguments) (types.Datum, error) {
			lock := AdvisoryLock{
				Value: values[0].Int(), ArgumentCount: len(parameters),
				IsShared: strings.HasSuffix(name, "_shared"), IsForSession: !strings.Contains(name, "_xact_"), Waits: result == types.Void,
			}
			if len(parameters) == 2 {
				lock.Value = lock.Value<<32 | int64(uint32(values[1].Int()))
			}
			isSuccess, err := call(ctx.Session.(LockSession), lock)
			if lock.Waits {
				return types.NewText(""), err
			}
			return types.NewBool(isSuccess), err
		}, parameters...)
	}
}
