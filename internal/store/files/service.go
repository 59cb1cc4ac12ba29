package files

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/device"
)

const (
	// A file is read in pieces of readBytes, and hashed and sent in chunks.
	readBytes, chunkBytes = 256 << 10, 64 << 10
	// keepaliveInterval is how often a store shows that a fetch on behalf of another still runs.
	keepaliveInterval = time.Second
)

// RegisterHandlers lets other stores read this store's files, and make it fetch theirs.
func (c *Copier) RegisterHandlers() {
	c.Node.HandleStream(storepb.MethodReadFiles, c.serveReads)
	c.Node.HandleStream(storepb.MethodFetchFiles, c.serveFetch)
}

func (c *Copier) serveReads(ctx context.Context, stream *transport.Stream) error {
	for {
		chunk, err := stream.Receive()
		request := &storepb.ReadFileRequest{}
		if err := errors.Join(err, proto.Unmarshal(chunk, request)); err != nil {
			return err
		}
		if err := c.sendFile(ctx, stream, request); err != nil {
			return err
		}
	}
}

func (c *Copier) sendFile(ctx context.Context, stream *transport.Stream, request *storepb.ReadFileRequest) error {
	checksums, err := ParseChecksums([][]byte{request.Checksum})
	if err != nil {
		return err
	}
	file := c.Directory.Acquire(checksums[0])
	if file == nil {
		return sendMessage(stream, &storepb.ReadFileReply{})
	}
	defer file.Release()
	if err := sendMessage(stream, &storepb.ReadFileReply{Size: file.size}); err != nil {
		return err
	}
	read := file.readChunks
	if request.Verifies {
		read = file.ReadAndVerify
	}
	return read(func(chunk []byte) error {
		err := c.Pace(ctx, len(chunk), request.IsReplicaCopy)
		if err == nil && request.IsReplicaCopy {
			err = c.WaitForReplicaCopy(ctx, len(chunk))
		}
		if err != nil {
			return err
		}
		return stream.Send(chunk)
	})
}

// readChunks passes the whole file, from the device, to consume. It reports a read error as damage.
func (f *File) readChunks(consume func(chunk []byte) error) error {
	return f.readChunksFrom(f.Device, consume)
}

func (f *File) readChunksFrom(source *device.File, consume func(chunk []byte) error) error {
	if err := f.Err(); err != nil {
		return err
	}
	buffer := device.AcquireBuffer(readBytes)
	defer buffer.Release()
	for offset := int64(0); offset < f.size; offset += readBytes {
		piece := buffer.Data[:min(f.size-offset, readBytes)]
		if count, err := source.ReadAt(piece, offset); count < len(piece) {
			f.ReportDamage(err)
			return err
		}
		for chunk := range slices.Chunk(piece, chunkBytes) {
			if err := consume(chunk); err != nil {
				return err
			}
		}
	}
	return nil
}

// ReadAndVerify passes the whole file, from the device, to consume. It reports a read error or a wrong checksum as damage.
func (f *File) ReadAndVerify(consume func(chunk []byte) error) error {
	return f.verifyFrom(f.Device, consume)
}

// Scrub is ReadAndVerify for what a restart would find under the name of file. Its open descriptor outlasts a deletion or a rename.
func (d *Directory) Scrub(file *File, consume func(chunk []byte) error) error {
	path := d.getPath(file.Checksum)
	info, err := d.fileSystem.Stat(path)
	if err == nil && info.Size() != file.size {
		err = fmt.Errorf("%w: %s has %d bytes, expected %d", segment.ErrCorrupt, path, info.Size(), file.size)
	}
	if err != nil {
		file.ReportDamage(err)
		return err
	}
	stored, err := device.OpenIn(d.testFS, path)
	if err != nil {
		return err
	}
	defer stored.Close()
	return file.verifyFrom(stored, consume)
}

func (f *File) verifyFrom(source *device.File, consume func(chunk []byte) error) error {
	digest := sha256.New()
	err := f.readChunksFrom(source, func(chunk []byte) error {
		digest.Write(chunk)
		return consume(chunk)
	})
	if err != nil {
		return err
	}
	if actual := segment.Checksum(digest.Sum(nil)); actual != f.Checksum {
		err := fmt.Errorf("%w: file %v has checksum %v", segment.ErrCorrupt, f.Checksum, actual)
		f.ReportDamage(err)
		return err
	}
	return nil
}

// RequestFetch makes the store at address fetch files, and keep them for GracePeriod afterwards.
// It is a stream, so that the fetch stops when ctx ends.
func (c *Copier) RequestFetch(ctx context.Context, address string, request *storepb.FetchFilesRequest) error {
	if len(request.Checksums) == 0 {
		return nil
	}
	stream, err := c.Node.OpenStream(ctx, address, storepb.MethodFetchFiles)
	if err != nil {
		return err
	}
	defer stream.Close()
	for err = sendMessage(stream, request); err == nil; {
		_, err = receiveInTime(stream)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return fmt.Errorf("copy segment files to %s: %w", address, err)
}

func (c *Copier) serveFetch(ctx context.Context, stream *transport.Stream) error {
	chunk, err := stream.Receive()
	request := &storepb.FetchFilesRequest{}
	if err := errors.Join(err, proto.Unmarshal(chunk, request)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error)
	go func() {
		err := c.Prefetch(ctx, request)
		cancel()
		result <- err
	}()
	for wait.Sleep(ctx, keepaliveInterval) == nil && stream.Send(nil) == nil {
	}
	cancel()
	return <-result
}
