package importer

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/klauspost/compress/zstd"

	"ordex.invalid/ordex.git/internal/base/objectstore"
)

// inputFile is a file that can be read more than once.
type inputFile struct {
	name      string
	sizeBytes int64
	// spooled is the unlinked copy of a pipe, and otherwise nil.
	spooled *os.File
	// blockHashes has the hash of each block that has been read.
	blockHashes []uint64
}

// openInputFile accepts a path, an s3:// URL, or "-" for standard input.
func openInputFile(ctx context.Context, name string) (*inputFile, error) {
	if name == "-" {
		return spoolPipe("standard input", os.Stdin)
	}
	file, sizeBytes, err := objectstore.OpenFile(ctx, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if _, err := file.Seek(0, io.SeekCurrent); errors.Is(err, syscall.ESPIPE) {
		return spoolPipe(name, file)
	}
	return &inputFile{name: name, sizeBytes: sizeBytes}, nil
}

func spoolPipe(name string, pipe io.Reader) (_ *inputFile, err error) {
	file := &inputFile{name: name}
	file.spooled, err = os.CreateTemp("", "ordex-import-*")
	if err == nil {
		err = os.Remove(file.spooled.Name())
	}
	if err == nil {
		file.sizeBytes, err = io.Copy(file.spooled, pipe)
	}
	if err != nil {
		return nil, fmt.Errorf("copy %s to a temporary file: %w", name, err)
	}
	return file, nil
}

type readCloser struct {
	io.Reader
	close func() error
}

func (r readCloser) Close() error { return r.close() }

// openBytes returns the stored bytes from start up to end. Reading fails at a block that has changed.
func (f *inputFile) openBytes(ctx context.Context, start, end int64) (io.ReadCloser, error) {
	if f.spooled != nil {
		return io.NopCloser(io.NewSectionReader(f.spooled, start, end-start)), nil
	}
	file, sizeBytes, err := objectstore.OpenFile(ctx, f.name)
	if err != nil {
		return nil, err
	}
	blocks := &blockReader{file: f, source: file, offset: start - start%blockBytes, buffer: make([]byte, min(blockBytes, f.sizeBytes))}
	if sizeBytes != f.sizeBytes {
		err = fmt.Errorf("%s changed during the import: it has %d bytes, expected %d", f.name, sizeBytes, f.sizeBytes)
	} else if blocks.offset > 0 {
		_, err = file.Seek(blocks.offset, io.SeekStart)
	}
	if err == nil {
		_, err = io.CopyN(io.Discard, blocks, start%blockBytes)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return readCloser{io.LimitReader(blocks, end-start), file.Close}, nil
}

// decompress returns the content of a whole file, which it recognizes as gzip or zstd by its first bytes.
// Closing the content closes stored.
func decompress(stored io.ReadCloser) (content io.ReadCloser, isCompressed bool, err error) {
	const bufferBytes = 16 << 10
	source := bufio.NewReaderSize(stored, bufferBytes)
	signature, err := source.Peek(4)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
	case bytes.HasPrefix(signature, []byte("\x1f\x8b")):
		// The reader of github.com/klauspost/compress takes a file that ends in a member's header for a complete one.
		content, err = gzip.NewReader(source)
	case bytes.Equal(signature, []byte("\x28\xb5\x2f\xfd")) || isSkippableFrame(signature):
		var decoder *zstd.Decoder
		decoder, err = zstd.NewReader(source, zstd.WithDecoderConcurrency(1))
		content = decoder.IOReadCloser()
	default:
		return readCloser{source, stored.Close}, false, nil
	}
	if err != nil {
		return nil, false, errors.Join(err, stored.Close())
	}
	decompressor := content
	return readCloser{decompressor, func() error { return errors.Join(decompressor.Close(), stored.Close()) }}, true, nil
}

// isSkippableFrame recognizes the zstd frame with which each file of pzstd starts (RFC 8878, section 3.1.2).
func isSkippableFrame(signature []byte) bool {
	return len(signature) == 4 && signature[0]>>4 == 5 && string(signature[1:]) == "\x2a\x4d\x18"
}

// openContent returns the whole file, decompressed.
func (f *inputFile) openContent(ctx context.Context) (io.ReadCloser, error) {
	stored, err := f.openBytes(ctx, 0, f.sizeBytes)
	if err != nil {
		return nil, err
	}
	content, _, err := decompress(stored)
	return content, err
}
