package reads

import (
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"

	"ordex.invalid/ordex.git/internal/base/varint"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/rowcache"
)

const (
	savedKeysVersion = 1
	// With filterBytesPerKey, about 0.5% of the other keys pass the filter.
	filterBytesPerKey = 2
	filterWordBytes   = 8
	// Reading a whole file pays if it has a cached row for every maxPagesPerSavedRow pages.
	maxPagesPerSavedRow = 4
)

// savedKeys describes the rows that a row cache held. It contains no key or value. Its encoding is:
//
//	varints: savedKeysVersion, the row cache's step count, the file count
//	the checksums of the files
//	a Bloom filter of the keys, in little-endian words of 64 bits
type savedKeys struct {
	// checksums names the files that had enough of the rows.
	checksums    []segment.Checksum
	rowStepCount int
	filter       []byte
}

func (c Caches) newSavedKeys(keyCount int) *savedKeys {
	return &savedKeys{rowStepCount: c.balancer.raiseRowStepCount(0), filter: make([]byte, (keyCount*filterBytesPerKey/filterWordBytes+1)*filterWordBytes)}
}

// locateHash returns the word of the filter that has the bits of a key's xxhash, and their mask.
func (s *savedKeys) locateHash(hash uint64) (word []byte, mask uint64) {
	for shift := 0; shift < 24; shift += 6 {
		mask |= 1 << (hash >> shift % 64)
	}
	return s.filter[hash>>24%uint64(len(s.filter)/filterWordBytes)*filterWordBytes:], mask
}

func (s *savedKeys) addHash(hash uint64) {
	word, mask := s.locateHash(hash)
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
}

func (s *savedKeys) mayContain(keyBytes []byte) bool {
	word, mask := s.locateHash(xxhash.Sum64(keyBytes))
	return binary.LittleEndian.Uint64(word)&mask == mask
}

func shouldScanFile(file *files.File, recordCount int) bool {
	return recordCount*maxPagesPerSavedRow > file.Index.PageCount()
}

func (s *savedKeys) addFile(file *files.File, recordCount int) {
	if shouldScanFile(file, recordCount) {
		s.checksums = append(s.checksums, file.Checksum)
	}
}

// collectKeys returns the keys of the records of listed, by visiting the whole row cache. pace is as for RefreshRows.
func (c Caches) collectKeys(listed []*files.File, pace func(byteCount int) error) (*savedKeys, error) {
	recordCounts := map[uint64]*int{}
	for _, file := range listed {
		recordCounts[file.ID] = new(int)
	}
	saved := c.newSavedKeys(c.RowCache.CountRecords())
	err := c.RowCache.VisitRecords(pace, func(keyBytes []byte, fileID uint64, value []byte) {
		// An erased key can only have a record without rows, or one of an unlisted file.
		if recordCount := recordCounts[fileID]; recordCount != nil && isReloadable(keyBytes, value) {
			*recordCount++
			saved.addHash(xxhash.Sum64(keyBytes))
		}
	})
	for _, file := range listed {
		saved.addFile(file, *recordCounts[file.ID])
	}
	return saved, err
}

// isReloadable is false for a record without rows, and for most spans that cover only a part of their prefix.
func isReloadable(keyBytes []byte, value record) bool {
	if keyBytes[0]&1 == pointKeyKind {
		return len(value) > 0
	}
	_, excerpt := value.split()
	entryCount, _ := segment.Excerpt(excerpt).CountEntries()
	return entryCount > 0 && keyBytes[len(keyBytes)-1]>>1 == 1
}

// collectFileKeys is collectKeys for one file. It reads the file, so its cost does not grow with the cache.
func (c Caches) collectFileKeys(file *files.File, pace func(byteCount int) error) (*savedKeys, error) {
	var hashes []uint64
	scan := &recordScan{cache: c.RowCache, kinds: c.recordKinds, file: file}
	err := scan.run(func(_ refreshCandidate, outcome rowcache.Outcome) {
		if outcome == rowcache.Hit {
			hashes = append(hashes, xxhash.Sum64(scan.key.Bytes))
		}
	}, pace)
	saved := c.newSavedKeys(len(hashes))
	for _, hash := range hashes {
		saved.addHash(hash)
	}
	saved.addFile(file, len(hashes))
	return saved, err
}

// encodeHeader returns what precedes the filter.
func (s *savedKeys) encodeHeader() []byte {
	header := varint.Append(nil, savedKeysVersion, uint64(s.rowStepCount), uint64(len(s.checksums)))
	for _, checksum := range s.checksums {
		header = append(header, checksum[:]...)
	}
	return header
}

// decodeSavedKeys retains data. Damage that it does not detect only changes which rows are loaded.
func decodeSavedKeys(data []byte) (*savedKeys, error) {
	const checksumBytes = uint64(len(segment.Checksum{}))
	reader := varint.NewReader(data)
	if reader.ReadUint64() != savedKeysVersion {
		return nil, errors.New("the saved keys have an unknown format version")
	}
	saved := &savedKeys{rowStepCount: int(reader.ReadAtMost(maxRowStepCount))}
	saved.checksums = make([]segment.Checksum, reader.ReadAtMost(uint64(len(data))/checksumBytes))
	for index := range saved.checksums {
		copy(saved.checksums[index][:], reader.ReadFixed(checksumBytes))
	}
	saved.filter = reader.GetRest()
	if len(saved.filter) == 0 || len(saved.filter)%filterWordBytes != 0 {
		return nil, errors.New("the saved keys are truncated or malformed")
	}
	return saved, nil
}
