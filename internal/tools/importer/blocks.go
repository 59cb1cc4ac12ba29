package importer

import (
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"
)

// blockBytes is the unit in which a file is hashed. The bounds of its parts are not yet known when their bytes are read.
const blockBytes = 256 << 10

// blockReader returns only whole blocks of a file that are the same as when they were first read.
// The first reader of a file must read all of it, and finish before any other starts.
type blockReader struct {
	file *inputFile
	// source is at offset, the start of a block.
	source         io.Reader
	offset         int64
	buffer, unread []byte
	err            error
}

func (r *blockReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		r.unread, r.err = r.readBlock()
	}
	byteCount := copy(buffer, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, r.err
}

func (r *blockReader) readBlock() ([]byte, error) {
	file := r.file
	block := r.buffer[:min(blockBytes, file.sizeBytes-r.offset)]
	if len(block) == 0 {
		return nil, io.EOF
	}
	if _, err := io.ReadFull(r.source, block); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("%s was truncated during the import", file.name)
	} else if err != nil {
		return nil, err
	}
	index, hash := int(r.offset/blockBytes), xxhash.Sum64(block)
	if index == len(file.blockHashes) {
		file.blockHashes = append(file.blockHashes, hash)
	} else if hash != file.blockHashes[index] {
		return nil, fmt.Errorf("%s changed during the import: the %d bytes at offset %d differ", file.name, len(block), r.offset)
	}
	r.offset += int64(len(block))
	return block, nil
}
