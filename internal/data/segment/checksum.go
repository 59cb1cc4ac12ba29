package segment

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// ErrCorrupt is wrapped by every error about damaged contents.
var ErrCorrupt = errors.New("corrupt segment")

// Checksum is the SHA-256 digest of a whole file, which names it.
type Checksum [sha256.Size]byte

// String returns c in hexadecimal.
func (c Checksum) String() string { return hex.EncodeToString(c[:]) }

// ParseChecksum is the inverse of Checksum.String.
func ParseChecksum(text string) (Checksum, error) {
	digest, err := hex.DecodeString(text)
	if err != nil || len(digest) != sha256.Size {
		return Checksum{}, fmt.Errorf("segment checksum %q is not %d hexadecimal digits", text, 2*sha256.Size)
	}
	return Checksum(digest), nil
}

const crcLength = 4

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// computeCRC is seeded with the file's salt and the offset of data, so that an intact page of another
// file or offset is detected.
func computeCRC(data []byte, salt uint64, offset int64) uint32 {
	return crc32.Update(uint32(salt*goldenRatio>>32)+uint32(offset/UnitSize), castagnoliTable, data)
}

// storeCRC sets the last bytes of a page or footer.
func storeCRC(data []byte, salt uint64, offset int64) {
	end := len(data) - crcLength
	binary.LittleEndian.PutUint32(data[end:], computeCRC(data[:end], salt, offset))
}

func verifyCRC(data []byte, salt uint64, offset int64) error {
	end := len(data) - crcLength
	if len(data) < UnitSize || computeCRC(data[:end], salt, offset) != binary.LittleEndian.Uint32(data[end:]) {
		return fmt.Errorf("%w: checksum mismatch in %d bytes at offset %d", ErrCorrupt, len(data), offset)
	}
	return nil
}

// readFull fills buffer. A file that ends early is corrupt.
func readFull(file io.ReaderAt, buffer []byte, offset int64) error {
	count, err := file.ReadAt(buffer, offset)
	switch {
	case count == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: file ends before offset %d", ErrCorrupt, offset+int64(len(buffer)))
	}
	return err
}
