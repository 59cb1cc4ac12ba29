package transaction

import (
	"bytes"
	"context"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

const (
	// expectedEntryBytes approximates the memory of an expectedEntry beyond its bytes.
	expectedEntryBytes   = 64
	maxCheckedEntryCount = 1024
	maxCheckReplyBytes   = 1 << 20
)

// expectedEntry is an index entry that the statement locks in mode KEY SHARE. That mode accepts every version since the
// snapshot, including one that has given the key to another row.
type expectedEntry struct{ key, valuePrefix []byte }

type expectedEntries struct {
	entries   []expectedEntry
	sizeBytes int
}

// ExpectEntry adds a copy of an entry for CheckExpectedEntries.
func (t *Transaction) ExpectEntry(key, valuePrefix []byte) {
	expected := &t.statement.expectedEntries
	expected.entries = append(expected.entries, expectedEntry{bytes.Clone(key), bytes.Clone(valuePrefix)})
	expected.sizeBytes += expectedEntryBytes + len(key) + len(valuePrefix)
}

// HasExpectedEntries reports whether the statement must prepare its locks and call CheckExpectedEntries before a commit.
func (t *Transaction) HasExpectedEntries() bool { return len(t.statement.expectedEntries.entries) > 0 }

// CheckExpectedEntries follows the statement's locks. It fails with 40001 if an entry lacks its prefix at a new snapshot.
func (t *Transaction) CheckExpectedEntries(ctx context.Context) error {
	if !t.HasExpectedEntries() {
		return nil
	}
	reader := t.services.Client.NewReader()
	defer reader.End()
	if err := reader.Begin(ctx); err != nil {
		return err
	}
	// The statement itself may have changed an entry.
	reader.SetTransaction(t.writes.GetEarlierWrites())
	defer reader.SetTransaction(nil)
	for entries := range slices.Chunk(t.statement.expectedEntries.entries, maxCheckedEntryCount) {
		if err := checkEntries(ctx, reader, entries, maxCheckReplyBytes); err != nil {
			return err
		}
	}
	return nil
}

// checkEntries reads the entries that do not fit a reply of maxBytes again, in halves, since only a single item may use all of it.
func checkEntries(ctx context.Context, reader *kv.Reader, entries []expectedEntry, maxBytes int) error {
	batch := reader.NewBatch(len(entries))
	for _, entry := range entries {
		batch.AddPoint(entry.key)
	}
	batch.Start(kv.ReadOptions{MaxBytes: maxBytes})
	err := batch.Wait(ctx)
	var unread []expectedEntry
	for index := 0; index < len(entries) && err == nil; index++ {
		switch result := batch.GetResult(index); {
		case result.Status != kv.Complete:
			unread, maxBytes = append(unread, entries[index]), max(maxBytes, result.NeededBytes)
		case !result.Found || !bytes.HasPrefix(result.Data, entries[index].valuePrefix):
			err = sqlerror.New(pgerrcode.SerializationFailure, "could not serialize access due to concurrent update")
		}
	}
	batch.Release()
	for half := range slices.Chunk(unread, max(len(entries)/2, 1)) {
		if err == nil {
			err = checkEntries(ctx, reader, half, maxBytes)
		}
	}
	return err
}
