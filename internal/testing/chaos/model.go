package chaos

import (
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// windowSizes holds the item count of each item stream, by stream ID. The short streams fit in
// caches and take most of the traffic; the long ones make scans span many requests.
var windowSizes = [...]int64{4, 4, 12, 12, 40, 40, 120, 120, 4, 4, 4, 12, 12, 12, 1000, 1000}

const (
	itemStreamCount  = int64(len(windowSizes))
	shortStreamCount = 14
	// The counter stream has only its version, which single statements increment.
	counterStream = itemStreamCount
	// At version v, the bulk stream is the batchRowCount rows of batch v in chaos_batches.
	bulkStream = counterStream + 1
	// The feed stream is the rows of chaos_feeds.
	feedStream    = bulkStream + 1
	streamCount   = feedStream + 1
	batchRowCount = 1500
	// keySpace bounds the scattered keys.
	keySpace = 1 << 40
)

// item is a row of chaos_items. At version v, a stream with window size w has the ordinals
// [2v, 2v+w). The step to v+1 updates the item with ordinal 2v to the ordinal 2v+w+1, deletes the
// item with ordinal 2v+1, and inserts one with ordinal 2v+w. All other columns follow from the
// stream and the ordinal, and an item's rows in chaos_details from its ID.
type item struct {
	stream, ordinal int64
}

func (i item) getID() int64 {
	// An odd ordinal is the updated form of an even one.
	serial := i.ordinal
	if i.ordinal%2 == 0 {
		serial += windowSizes[i.stream] + 1
	}
	return scatter(i.stream<<32 | serial)
}

func (i item) getTag() int64 { return int64(hashNumbers(i.stream, i.ordinal) % keySpace) }

// getPayload returns mostly short text, with every 32nd item far longer than any estimate.
func (i item) getPayload() string {
	tag := i.getTag()
	repeatCount := 1 + tag%40
	if tag>>8%32 == 0 {
		repeatCount *= 20
	}
	return strings.Repeat(strconv.FormatInt(tag, 10)+";", int(repeatCount))
}

func (i item) getLineCount() int64 { return int64(hashNumbers(i.getID(), 0) % 4) }

func (i item) getLineValue(line int64) int64 { return int64(hashNumbers(i.getID(), line) % keySpace) }

// padding is joined to every item, which makes an export far larger than socket buffers and budgets.
var padding = strings.Repeat("0123456789abcdef", 512)

// scatter is a bijection on [0, keySpace) that sends neighbors far apart.
func scatter(number int64) int64 { return int64(uint64(number) * 0x9e3779b97f % keySpace) }

func hashNumbers(a, b int64) uint64 {
	var buffer [16]byte
	binary.LittleEndian.PutUint64(buffer[:], uint64(a))
	binary.LittleEndian.PutUint64(buffer[8:], uint64(b))
	return xxhash.Sum64(buffer[:])
}
