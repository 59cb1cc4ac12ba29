package exec

import (
	"context"

	"ordex.invalid/ordex.git/internal/gateway/kv"
)

// storage is the part of kv.Reader that queries use. Tests substitute one that delays, reorders and
// truncates replies.
type storage interface {
	newBatch(itemCount int) readBatch
	Wait(ctx context.Context) error
	FindBoundaries(start, end []byte, reverse bool, maxCount int) [][]byte
	CountStores() int
	// clone returns a storage for another goroutine, which calls End. It needs IsShareable.
	clone() storage
	IsShareable() bool
	End()
}

// readBatch is the part of kv.Batch that queries use.
type readBatch interface {
	AddPoint(key []byte)
	AddSpan(start, end []byte, rowLimit int)
	Start(options kv.ReadOptions)
	Poll() (done bool, err error)
	ReadResult(index int, result *kv.Result)
	Stats() kv.Stats
	Release()
}

type clusterStorage struct{ *kv.Reader }

func (s clusterStorage) newBatch(itemCount int) readBatch { return s.NewBatch(itemCount) }

func (s clusterStorage) clone() storage { return clusterStorage{s.Clone()} }
