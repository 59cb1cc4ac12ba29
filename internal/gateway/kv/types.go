package kv

import (
	"ordex.invalid/ordex.git/internal/gateway/kv/read"
	"ordex.invalid/ordex.git/internal/gateway/kv/transaction"
)

// The types of reads and transactions.
type (
	Reader      = read.Reader
	Snapshot    = read.Snapshot
	Catalog     = read.Catalog
	AccessSet   = read.AccessSet
	Batch       = read.Batch
	Result      = read.Result
	Stats       = read.Stats
	Scan        = read.Scan
	ReadOptions = read.Options

	Transaction          = transaction.Transaction
	Savepoint            = transaction.Savepoint
	Statement            = transaction.Statement
	AdvisoryLocks        = transaction.AdvisoryLocks
	AdvisoryRequest      = transaction.AdvisoryRequest
	ReadConflictError    = transaction.ReadConflictError
	KeyExistsError       = transaction.KeyExistsError
	LockUnavailableError = transaction.LockUnavailableError
)

// The values of Result.Status.
const (
	Complete = read.Complete
	Resume   = read.Resume
)

// ErrTentativeReadsInvalid is read.ErrTentativeReadsInvalid.
var ErrTentativeReadsInvalid = read.ErrTentativeReadsInvalid

// ErrRestartStatement is transaction.ErrRestartStatement.
var ErrRestartStatement = transaction.ErrRestartStatement
