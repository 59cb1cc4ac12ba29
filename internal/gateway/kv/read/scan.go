package read

import (
	"bytes"
	"context"

	"ordex.invalid/ordex.git/internal/api/readwire"
)

// Scan is the unread part of a span that a background task reads page by page.
type Scan struct {
	Start, End []byte
	// PageBytes caps a page. It grows to fit an entry that is larger.
	PageBytes int
	// RowLimit, unless 0, caps the entries of a page.
	RowLimit int
	Reverse  bool
}

// ReadPage visits the next entries of scan that program passes, which may be none, and advances scan.
func (r *Reader) ReadPage(ctx context.Context, scan *Scan, program []byte, visit func(key, value []byte) error) (isComplete bool, err error) {
	batch := r.NewBatch(1)
	defer batch.Release()
	batch.AddSpan(scan.Start, scan.End, scan.RowLimit)
	batch.Start(Options{Program: program, MaxBytes: scan.PageBytes, Reverse: scan.Reverse, Bulk: true})
	if err := batch.Wait(ctx); err != nil {
		return false, err
	}
	result := batch.GetResult(0)
	for key, value, rest := readwire.NextEntry(result.Data); key != nil; key, value, rest = readwire.NextEntry(rest) {
		if err := visit(key, value); err != nil {
			return false, err
		}
	}
	scan.PageBytes = max(scan.PageBytes, result.NeededBytes)
	if len(result.ResumeKey) > 0 && scan.Reverse {
		scan.End = bytes.Clone(result.ResumeKey)
	} else if len(result.ResumeKey) > 0 {
		scan.Start = bytes.Clone(result.ResumeKey)
	}
	return result.Status == Complete, nil
}

// Wait blocks until every item of a started batch has a result, or the batch has failed.
func (b *Batch) Wait(ctx context.Context) error {
	for {
		if done, err := b.Poll(); done {
			return err
		}
		if err := b.reader.Wait(ctx); err != nil {
			return err
		}
	}
}
