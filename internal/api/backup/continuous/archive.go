// Package continuous defines the files of a continuous backup, in the directory "continuous" of a backup location:
//
//	bases/K/        a backup location with the segment files of base backup K
//	bases/K/base    a Base, which is written last
//	log/S/N         LogFile number N, in a shard S of consecutive numbers
//	data/S/N-ID     a Block, or a backup location, that log file N names
//	head            the Progress of a recent log file, which reveals the loss of the last ones
//	owner           the Owner, which keeps other clusters out while the writer is silent
//	promotion       a Standby that is ending its chain, if the writer has been faster
//
// A Base and a LogFile are created only if they do not exist, so each number has one writer. No two of them share a
// file, so expiry deletes by number and never races with a backup.
package continuous

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/base/objectstore"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const (
	rootName = "continuous"
	headName = "head"
	// fileMagic starts every file. The SHA-256 of its name and message follows, and then the message.
	fileMagic      = "ORDEXLOG\x01"
	shardFileCount = 10_000
)

// Archive is the continuous backup at a location. It is safe for concurrent use.
type Archive struct {
	address string
	files   objectstore.Location
}

// Open returns the archive of an initialized backup location. It may be empty.
func Open(ctx context.Context, location string) (*Archive, error) {
	if _, err := backup.Open(ctx, location); err != nil {
		return nil, err
	}
	address := strings.TrimRight(location, "/") + "/" + rootName
	files, err := objectstore.OpenLocation(address)
	return &Archive{address, files}, err
}

// GetLocation returns the address of the directory of an Export.
func (a *Archive) GetLocation(directory string) string { return a.address + "/" + directory }

// IsDamage reports whether err is about a missing, truncated or altered file.
func IsDamage(err error) bool {
	return isMissing(err) || sqlerror.HasCode(err, pgerrcode.DataCorrupted)
}

func isMissing(err error) bool { return sqlerror.HasCode(err, pgerrcode.UndefinedFile) }

// FormatTime returns a time of the archive as a timestamptz.
func FormatTime(microseconds int64) string {
	return time.UnixMicro(microseconds).UTC().Format("2006-01-02T15:04:05.000000Z07:00")
}

func buildFileHeader(name string, body []byte) []byte {
	digest := sha256.New()
	digest.Write([]byte(name))
	digest.Write(body)
	return digest.Sum([]byte(fileMagic))
}

// writeFile passes the encoded message to write. It reports false if that refuses to replace a file.
func (a *Archive) writeFile(ctx context.Context, write func(context.Context, string, []byte) error, name string, message proto.Message) (isWritten bool, err error) {
	body, err := proto.Marshal(message)
	if err == nil {
		err = write(ctx, name, append(buildFileHeader(name, body), body...))
	}
	if errors.Is(err, fs.ErrExist) {
		return false, nil
	}
	return err == nil, backup.ConvertFileError(err, a.GetLocation(name))
}

func (a *Archive) readFile(ctx context.Context, name string, message proto.Message) error {
	content, err := objectstore.Read(ctx, a.files, name, nil)
	if err != nil {
		return backup.ConvertFileError(err, a.GetLocation(name))
	}
	body := content[min(len(content), len(fileMagic)+sha256.Size):]
	if !bytes.HasPrefix(content, buildFileHeader(name, body)) {
		return backup.NewDamageError(a.GetLocation(name))
	}
	return proto.Unmarshal(body, message)
}

func formatNumber(number uint64) string { return fmt.Sprintf("%010d", number) }

func getShardedName(directory string, number uint64) string {
	return path.Join(directory, formatNumber(number-number%shardFileCount), formatNumber(number))
}

// numberedEntry is a file or a directory whose name starts with a number.
type numberedEntry struct {
	name   string
	number uint64
}

func (a *Archive) listEntries(ctx context.Context, directory string) (entries []numberedEntry, err error) {
	names, err := a.files.List(ctx, directory)
	for _, name := range names {
		digits, _, _ := strings.Cut(name, "-")
		if number, err := strconv.ParseUint(digits, 10, 64); err == nil {
			entries = append(entries, numberedEntry{path.Join(directory, name), number})
		}
	}
	return entries, backup.ConvertFileError(err, a.GetLocation(directory))
}

// readAhead yields the results of read for the indexes below count in order, with up to concurrency calls in progress.
func readAhead[Result any](ctx context.Context, count, concurrency int, read func(ctx context.Context, index int) (Result, error)) iter.Seq2[Result, error] {
	return func(yield func(Result, error) bool) {
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var pending []func() (Result, error)
		for next := 0; next < count || len(pending) > 0; pending = slices.Delete(pending, 0, 1) {
			for ; next < count && len(pending) < concurrency; next++ {
				var result Result
				var err error
				index, done := next, make(chan struct{})
				calls.Go(func() {
					defer close(done)
					result, err = read(ctx, index)
				})
				pending = append(pending, func() (Result, error) {
					<-done
					return result, err
				})
			}
			if !yield(pending[0]()) {
				return
			}
		}
	}
}
