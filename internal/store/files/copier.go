package files

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/data/segment"
)

const (
	// fetchConcurrency overlaps the syncs and round trips of some files with the bytes of others.
	fetchConcurrency = 3
	// sourceTimeout is how long a source may stay silent before the next one is tried.
	sourceTimeout = 10 * time.Second
)

var errAbsent = errors.New("the store does not have the file")

// Copier sends and fetches the files of a Directory.
type Copier struct {
	Directory *Directory
	Node      *transport.Node
	// Pace is called for each chunk, at both ends, and sleeps if queries need the core.
	Pace func(ctx context.Context, byteCount int, isReplicaCopy bool) error
	// WaitForReplicaCopy delays the next byteCount bytes that are sent to a new replica.
	WaitForReplicaCopy func(ctx context.Context, byteCount int) error
	// CheckSpace returns an error that wraps syscall.ENOSPC unless a file of byteCount bytes may be added.
	CheckSpace func(byteCount int64) error
	// RecordCopy, unless nil, follows each copy of a file, and must not wait.
	RecordCopy func(checksum segment.Checksum, sourceAddresses []string)
}

// ParseChecksums converts the checksums of a message.
func ParseChecksums(encoded [][]byte) ([]segment.Checksum, error) {
	checksums := make([]segment.Checksum, len(encoded))
	for index, checksum := range encoded {
		if len(checksum) != sha256.Size {
			return nil, fmt.Errorf("file checksum has %d bytes, expected %d", len(checksum), sha256.Size)
		}
		checksums[index] = segment.Checksum(checksum)
	}
	return checksums, nil
}

// Fetch returns a reference to each file of request, after copying those that are absent or damaged.
// It starts their grace period, also after an error, so a retry resumes.
func (c *Copier) Fetch(ctx context.Context, request *storepb.FetchFilesRequest) ([]*File, error) {
	checksums, err := ParseChecksums(request.Checksums)
	if err != nil {
		return nil, err
	}
	fetched := make([]*File, len(checksums))
	for index, checksum := range checksums {
		fetched[index] = c.Directory.Acquire(checksum)
	}
	var startedCount atomic.Int64
	workers, ctx := errgroup.WithContext(ctx)
	for workerIndex := range min(fetchConcurrency, len(checksums)) {
		// Each worker prefers another source. The checksum varies the choice for requests with few files.
		first := (workerIndex + int(checksums[0][0])) % max(len(request.SourceAddresses), 1)
		sources := slices.Concat(request.SourceAddresses[first:], request.SourceAddresses[:first])
		workers.Go(func() (err error) {
			worker := fetcher{copier: c, sources: sources, isReplicaCopy: request.IsReplicaCopy, streams: map[string]*transport.Stream{}, failures: map[string]error{}}
			defer worker.close()
			for index := int(startedCount.Add(1)) - 1; index < len(checksums) && err == nil; index = int(startedCount.Add(1)) - 1 {
				if fetched[index] == nil {
					fetched[index], err = worker.fetch(ctx, checksums[index])
				}
			}
			return err
		})
	}
	err = workers.Wait()
	c.Directory.StartGrace(fetched...)
	if err != nil {
		ReleaseAll(fetched)
		return nil, err
	}
	return fetched, nil
}

// Prefetch is Fetch for files that something will acquire within GracePeriod.
func (c *Copier) Prefetch(ctx context.Context, request *storepb.FetchFilesRequest) error {
	fetched, err := c.Fetch(ctx, request)
	ReleaseAll(fetched)
	return err
}

// fetcher copies one file at a time, over one stream per source.
type fetcher struct {
	copier        *Copier
	sources       []string
	isReplicaCopy bool
	streams       map[string]*transport.Stream
	// failures has the sources that are not tried again.
	failures map[string]error
}

func (f *fetcher) close() {
	for _, stream := range f.streams {
		stream.Close()
	}
}

func (f *fetcher) fetch(ctx context.Context, checksum segment.Checksum) (*File, error) {
	errs := []error{fmt.Errorf("no source has sent segment file %v", checksum)}
	for _, address := range f.sources {
		err := f.failures[address]
		if err == nil {
			var file *File
			file, err = f.fetchFrom(ctx, address, checksum, false)
			if errors.Is(err, segment.ErrCorrupt) {
				file, err = f.fetchFrom(ctx, address, checksum, true)
			}
			if err == nil && f.copier.RecordCopy != nil {
				f.copier.RecordCopy(checksum, f.sources)
			}
			if err == nil || errors.Is(err, syscall.ENOSPC) {
				return file, err
			}
		}
		if !errors.Is(err, errAbsent) {
			f.failures[address] = err
		}
		errs = append(errs, fmt.Errorf("%s: %w", address, err))
	}
	return nil, errors.Join(errs...)
}

func (f *fetcher) fetchFrom(ctx context.Context, address string, checksum segment.Checksum, verifiesAtSource bool) (*File, error) {
	if f.streams[address] == nil {
		stream, err := f.copier.Node.OpenStream(ctx, address, storepb.MethodReadFiles)
		if err != nil {
			return nil, err
		}
		f.streams[address] = stream
	}
	stream := f.streams[address]
	if err := sendMessage(stream, &storepb.ReadFileRequest{Checksum: checksum[:], IsReplicaCopy: f.isReplicaCopy, Verifies: verifiesAtSource}); err != nil {
		return nil, err
	}
	chunk, err := receiveInTime(stream)
	reply := &storepb.ReadFileReply{}
	if err := errors.Join(err, proto.Unmarshal(chunk, reply)); err != nil {
		return nil, err
	}
	if reply.Size <= 0 {
		return nil, errAbsent
	}
	if err := f.copier.CheckSpace(reply.Size); err != nil {
		return nil, err
	}
	return f.receiveContents(ctx, stream, checksum, reply.Size)
}

func (f *fetcher) receiveContents(ctx context.Context, stream *transport.Stream, checksum segment.Checksum, size int64) (*File, error) {
	writer, err := f.copier.Directory.Create()
	if err != nil {
		return nil, err
	}
	defer writer.Abort()
	digest := sha256.New()
	for size > 0 {
		chunk, err := receiveInTime(stream)
		if err != nil {
			return nil, err
		}
		digest.Write(chunk)
		if _, err := writer.Write(chunk); err != nil {
			return nil, err
		}
		size -= int64(len(chunk))
		if err := f.copier.Pace(ctx, len(chunk), f.isReplicaCopy); err != nil {
			return nil, err
		}
	}
	if received := segment.Checksum(digest.Sum(nil)); received != checksum {
		return nil, fmt.Errorf("%w: the copy has checksum %v", segment.ErrCorrupt, received)
	}
	return writer.Commit(checksum)
}

func receiveInTime(stream *transport.Stream) ([]byte, error) {
	defer time.AfterFunc(sourceTimeout, stream.Close).Stop()
	return stream.Receive()
}

func sendMessage(stream *transport.Stream, message proto.Message) error {
	encoded, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return stream.Send(encoded)
}
