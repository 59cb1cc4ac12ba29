package continuous

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

const (
	logDirectory, dataDirectory = "log", "data"
	// partBytes is the uncompressed size at which a part ends. Records that compress to maxInlineBytes need no part.
	partBytes      = 2 << 20
	maxInlineBytes = 64 << 10
	// concurrentPartCount parts are uploaded or downloaded at once.
	concurrentPartCount = 6
)

// ReadLog returns a log file.
func (a *Archive) ReadLog(ctx context.Context, number uint64) (*LogFile, error) {
	file := &LogFile{}
	if err := a.readFile(ctx, getShardedName(logDirectory, number), file); err != nil {
		return nil, err
	}
	return file, nil
}

// readHead returns an empty Progress if the file is missing or damaged.
func (a *Archive) readHead(ctx context.Context) (*Progress, error) {
	head := &Progress{}
	if err := a.readFile(ctx, headName, head); err != nil && !IsDamage(err) {
		return nil, err
	}
	return head, nil
}

// FindLastLogNumber returns the highest number that is known to have been written, or 0.
func (a *Archive) FindLastLogNumber(ctx context.Context) (uint64, error) {
	head, err := a.readHead(ctx)
	if err != nil {
		return 0, err
	}
	shards, err := a.listEntries(ctx, logDirectory)
	for _, shard := range slices.Backward(shards) {
		files, err := a.listEntries(ctx, shard.name)
		if err != nil {
			return 0, err
		}
		if len(files) > 0 {
			return max(head.LogNumber, files[len(files)-1].number), nil
		}
	}
	return head.LogNumber, err
}

// ReadLastLog returns the log file with the highest number.
func (a *Archive) ReadLastLog(ctx context.Context) (*LogFile, error) {
	number, err := a.FindLastLogNumber(ctx)
	if err != nil {
		return nil, err
	}
	return a.ReadLog(ctx, number)
}

// LogWriter writes one log file with its parts.
type LogWriter struct {
	File    *LogFile
	archive *Archive
	// records are not yet in a part.
	records       []byte
	uploads       *errgroup.Group
	uploadContext context.Context
}

// NewLogWriter returns a writer that adds records to file.
func (a *Archive) NewLogWriter(ctx context.Context, file *LogFile) *LogWriter {
	w := &LogWriter{File: file, archive: a}
	w.uploads, w.uploadContext = errgroup.WithContext(ctx)
	w.uploads.SetLimit(concurrentPartCount)
	return w
}

// getDataName returns a name that expires with the log file. It depends only on content, so a repeated attempt leaves no second copy.
func (w *LogWriter) getDataName(content []byte) string {
	digest := sha256.Sum256(content)
	return fmt.Sprintf("%s-%x", getShardedName(dataDirectory, w.File.Progress.LogNumber), digest[:16])
}

// GetExportDirectory returns the directory for the exports of the indexes that become readable at timestamp.
func (w *LogWriter) GetExportDirectory(timestamp uint64) string {
	return w.getDataName(fmt.Appendf(nil, "export %d %d", w.File.Progress.StreamId, timestamp))
}

// AddRecord copies the next record.
func (w *LogWriter) AddRecord(record storepb.ChangeRecord) error {
	if w.records = storepb.AppendChangeRecord(w.records, record); len(w.records) < partBytes {
		return nil
	}
	w.startUpload(w.takeBlock())
	return context.Cause(w.uploadContext)
}

func (w *LogWriter) takeBlock() *Block {
	block := &Block{Records: s2.Encode(nil, w.records)}
	w.File.Progress.LogBytes += uint64(len(w.records))
	w.records = w.records[:0]
	return block
}

func (w *LogWriter) startUpload(block *Block) {
	name := w.getDataName(block.Records)
	w.File.PartNames = append(w.File.PartNames, name)
	w.uploads.Go(func() error {
		_, err := w.archive.writeFile(w.uploadContext, w.archive.files.Write, name, block)
		return err
	})
}

// Commit creates the log file. It reports false if its number is taken, possibly by a lost attempt of this call.
func (w *LogWriter) Commit(ctx context.Context) (isCreated bool, err error) {
	a, file := w.archive, w.File
	if len(w.records) > 0 {
		file.Block = w.takeBlock()
	}
	if len(file.Block.GetRecords()) > maxInlineBytes {
		w.startUpload(file.Block)
		file.Block = nil
	}
	if err := w.uploads.Wait(); err != nil {
		return false, err
	}
	isCreated, err = a.writeFile(ctx, a.files.Create, getShardedName(logDirectory, file.Progress.LogNumber), file)
	if isCreated {
		_, err = a.writeFile(ctx, a.files.Write, headName, file.Progress)
	}
	return isCreated, err
}

// CheckLogExists fails if a log file is gone, as it is when its file system is no longer mounted.
func (a *Archive) CheckLogExists(ctx context.Context, number uint64) error {
	name := getShardedName(logDirectory, number)
	file, _, err := a.files.Open(ctx, name)
	if err == nil {
		err = file.Close()
	}
	return backup.ConvertFileError(err, a.GetLocation(name))
}
