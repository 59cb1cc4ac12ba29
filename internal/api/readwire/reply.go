package readwire

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"ordex.invalid/ordex.git/internal/base/varint"
)

// Code is the explicit outcome of one item (I13).
type Code uint8

const (
	// Complete carries a point's value, or all the remaining entries of a span, perhaps none.
	Complete Code = iota
	// Absent means that a point's key does not exist.
	Absent
	// Filtered means that a point's key exists and the program rejected it.
	Filtered
	// Resume means that the byte cap, the row limit or the work limit stopped the item. A span
	// carries the entries so far. The first item of a request makes progress or sets NeededBytes.
	Resume
	// StaleRoute means that the route version predates a move out of the group.
	StaleRoute
	// Unavailable means that this replica cannot answer now, and another may: it does not exist,
	// lags behind the required position, has a damaged file, or could not learn an intent's status.
	Unavailable
	// Overloaded means that the store's queue is full. The gateway retries later, under its budget (I18).
	Overloaded
	// SnapshotTooOld means that the timestamp is below the GC watermark.
	SnapshotTooOld
	// Failed means that no replica would answer. Data holds the error message.
	Failed
)

// Result is the answer to one item.
type Result struct {
	Code Code
	// Data is a point's value, or a span's entries in scan order for NextEntry.
	Data []byte
	// ResumeKey is a span's new start, or in reverse its new exclusive end. Empty means no progress.
	ResumeKey []byte
	// NeededBytes is the length that the entry which did not fit would add to Data, or 0. After the
	// first such result of a reply, it may be an estimate.
	NeededBytes int
}

const (
	// The header has the ID, the keys read, the cache misses and the service time.
	replyHeaderBytes     = 8 + 3 + 1 + 4
	cacheMissCountOffset = 8 + 3
	maxKeysRead          = 1<<24 - 1
)

// AppendReplyHeader begins the reply to request id.
func AppendReplyHeader(buffer []byte, id uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, id), 0)
}

// SetKeysRead records in reply, which begins with its header, how many keys the store examined.
func SetKeysRead(reply []byte, count int) {
	binary.LittleEndian.PutUint32(reply[8:], uint32(min(count, maxKeysRead)))
}

// SetCacheMissCount records in reply, up to 255, the device reads that it needed although the store's caches were full.
// It follows SetKeysRead, and requires version.Sale.
func SetCacheMissCount(reply []byte, count int) {
	reply[cacheMissCountOffset] = uint8(min(count, math.MaxUint8))
}

// SetServiceTime records in reply the time since its request reached the store's kernel.
func SetServiceTime(reply []byte, duration time.Duration) {
	binary.LittleEndian.PutUint32(reply[12:], uint32(min(max(duration.Microseconds(), 0), maxCount)))
}

// GetServiceTime returns what SetServiceTime has recorded, or 0 if reply is malformed.
func GetServiceTime(reply []byte) time.Duration {
	if len(reply) < replyHeaderBytes {
		return 0
	}
	return time.Duration(binary.LittleEndian.Uint32(reply[12:])) * time.Microsecond
}

// AppendComplete adds a result with code Complete.
func AppendComplete(buffer, data []byte) []byte {
	return varint.AppendBytes(append(buffer, byte(Complete)), data)
}

// AppendResult adds the result of the next item.
func AppendResult(buffer []byte, result *Result) []byte {
	buffer = append(buffer, byte(result.Code))
	switch result.Code {
	case Complete, Failed:
		buffer = varint.AppendBytes(buffer, result.Data)
	case Resume:
		buffer = appendCount(varint.AppendBytes(varint.AppendBytes(buffer, result.Data), result.ResumeKey), result.NeededBytes)
	}
	return buffer
}

// ReplyReader iterates over the results of a reply.
type ReplyReader struct {
	ID                       uint64
	KeysRead, CacheMissCount int
	input                    varint.Reader
}

// Reset decodes the header of message and positions the reader before the first result.
func (r *ReplyReader) Reset(message []byte) error {
	if len(message) < replyHeaderBytes {
		r.input.Fail()
		return ErrMalformed
	}
	r.ID = binary.LittleEndian.Uint64(message)
	r.KeysRead = int(binary.LittleEndian.Uint32(message[8:]) & maxKeysRead)
	r.CacheMissCount = int(message[cacheMissCountOffset])
	r.input = varint.NewReader(message[replyHeaderBytes:])
	return nil
}

// Next decodes the next result. The caller knows the item count, so the end of the reply is an error.
func (r *ReplyReader) Next(result *Result) error {
	input := &r.input
	*result = Result{Code: Code(input.ReadFixed8())}
	switch result.Code {
	case Complete, Failed:
		result.Data = input.ReadBytes()
	case Resume:
		result.Data = input.ReadBytes()
		result.ResumeKey = input.ReadBytes()
		result.NeededBytes = readCount(input)
	}
	if input.Err() != nil || result.Code > Failed {
		return ErrMalformed
	}
	return nil
}

// AppendEntry adds one entry to the data of a span.
func AppendEntry(data, key, value []byte) []byte {
	return varint.AppendBytes(varint.AppendBytes(data, key), value)
}

// GetEntrySize returns the length that AppendEntry adds.
func GetEntrySize(key, value []byte) int {
	return getFieldSize(len(key)) + getFieldSize(len(value))
}

func getFieldSize(length int) int {
	return length + (bits.Len(uint(length)|1)+6)/7
}

// NextEntry splits the first entry off the data of a span. key is nil if data is empty or malformed.
func NextEntry(data []byte) (key, value, rest []byte) {
	// Most lengths take one byte.
	if len(data) > 0 && data[0] < 0x80 {
		keyEnd := 1 + int(data[0])
		if keyEnd < len(data) && data[keyEnd] < 0x80 && keyEnd+int(data[keyEnd]) < len(data) {
			valueEnd := keyEnd + 1 + int(data[keyEnd])
			return data[1:keyEnd:keyEnd], data[keyEnd+1 : valueEnd : valueEnd], data[valueEnd:]
		}
	}
	input := varint.NewReader(data)
	key = input.ReadBytes()
	value = input.ReadBytes()
	if input.Err() != nil {
		return nil, nil, nil
	}
	return key, value, input.GetRest()
}

// CutPartial splits off the first entry of data if it is a partial aggregate, which has an empty key.
func CutPartial(data []byte) (partial, rest []byte) {
	if len(data) == 0 || data[0] != 0 {
		return nil, data
	}
	_, partial, rest = NextEntry(data)
	return partial, rest
}

var codeNames = [...]string{"complete", "absent", "filtered", "resume", "stale route", "unavailable", "overloaded", "snapshot too old", "failed"}

func (c Code) String() string {
	if int(c) < len(codeNames) {
		return codeNames[c]
	}
	return "invalid code"
}
