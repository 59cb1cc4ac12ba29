package exec

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

var errInjected = errors.New("injected read failure")

type entry struct{ key, value []byte }

// fakeStorage serves sorted entries as a cluster may: batches complete in any order, the byte cap is
// divided between stores, and a span can stop at any key.
type fakeStorage struct {
	entries []entry
	random  *rand.Rand
	// rangeEntryCount, if not 0, puts a range boundary before every entry whose index is a multiple of it.
	rangeEntryCount int
	// splitProbability is the chance that a span stops before an entry for another reason.
	splitProbability float64
	// failingBatch is the 1-based number of the batch that fails, or 0.
	failingBatch int
	// stalledBatch is the 1-based number of the batch that never completes, or 0.
	stalledBatch int
	// hasFixedLatency makes each wait complete all batches in flight.
	hasFixedLatency bool
	// waitDuration is the time that each wait takes.
	waitDuration time.Duration
	inFlight     []*fakeBatch
	// openCount and openBytes describe the batches that have not been released.
	openCount, openBytes, peakOpenBytes                         int
	batchCount, waitCount, keysRead                             int
	roundTripCount, planChangeCount, tempFileBytes, workerCount int
	peakInFlightCount, itemCount                                int
	spreadKeyCount                                              int
}

var errStalled = errors.New("only the stalled batch is in flight")

func (s *fakeStorage) newBatch(int) readBatch {
	s.openCount++
	s.batchCount++
	return &fakeBatch{storage: s, number: s.batchCount}
}

func (s *fakeStorage) Wait(ctx context.Context) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	time.Sleep(s.waitDuration)
	s.waitCount++
	s.peakInFlightCount = max(s.peakInFlightCount, len(s.inFlight))
	if len(s.inFlight) == 0 {
		if s.stalledBatch > 0 && s.batchCount >= s.stalledBatch {
			return errStalled
		}
		panic("the query waits with no batch in flight")
	}
	s.random.Shuffle(len(s.inFlight), func(i, j int) { s.inFlight[i], s.inFlight[j] = s.inFlight[j], s.inFlight[i] })
	count := 1 + s.random.IntN(len(s.inFlight))
	if s.hasFixedLatency {
		count = len(s.inFlight)
	}
	for _, b := range s.inFlight[:count] {
		b.complete()
	}
	s.inFlight = s.inFlight[count:]
	return nil
}

func (s *fakeStorage) FindBoundaries(start, end []byte, reverse bool, maxCount int) (boundaries [][]byte) {
	for i := 0; s.rangeEntryCount > 0 && i < len(s.entries); i += s.rangeEntryCount {
		if key := s.entries[i].key; bytes.Compare(start, key) < 0 && bytes.Compare(key, end) < 0 {
			boundaries = append(boundaries, key)
		}
	}
	if reverse {
		slices.Reverse(boundaries)
	}
	return boundaries[:min(len(boundaries), maxCount)]
}

func (s *fakeStorage) addOpenBytes(byteCount int) {
	s.openBytes += byteCount
	s.peakOpenBytes = max(s.peakOpenBytes, s.openBytes)
}

// getEntries returns the entries of a span, or of a point if end is nil.
func (s *fakeStorage) getEntries(start, end []byte) []entry {
	find := func(key []byte) int {
		index, _ := slices.BinarySearchFunc(s.entries, key, func(e entry, key []byte) int { return bytes.Compare(e.key, key) })
		return index
	}
	if end == nil {
		end = append(bytes.Clone(start), 0)
	}
	return s.entries[find(start):max(find(start), find(end))]
}

type fakeItem struct {
	start, end []byte
	rowLimit   int
}

type fakeBatch struct {
	storage *fakeStorage
	number  int
	items   []fakeItem
	options kv.ReadOptions
	results []kv.Result
	// heldBytes is the byte cap while the batch is in flight, and then the size of its replies.
	heldBytes int
	keyCount  int
}

func (b *fakeBatch) AddPoint(key []byte) { b.AddSpan(key, nil, 0) }

func (b *fakeBatch) AddSpan(start, end []byte, rowLimit int) {
	b.storage.itemCount++
	b.items = append(b.items, fakeItem{bytes.Clone(start), bytes.Clone(end), rowLimit})
}

func (b *fakeBatch) Start(options kv.ReadOptions) {
	b.options, b.heldBytes = options, options.MaxBytes
	b.storage.addOpenBytes(b.heldBytes)
	if b.number != b.storage.stalledBatch {
		b.storage.inFlight = append(b.storage.inFlight, b)
	}
}

func (b *fakeBatch) complete() {
	const storeCount = 4
	var remainingBytes [storeCount]int
	stores := make([]int, len(b.items))
	for i := range b.items {
		stores[i] = b.storage.random.IntN(storeCount)
		remainingBytes[stores[i]] += b.options.MaxBytes / len(b.items)
	}
	dataBytes := 0
	for i, item := range b.items {
		result := b.read(item, remainingBytes[stores[i]])
		remainingBytes[stores[i]] -= len(result.Data)
		dataBytes += len(result.Data)
		b.results = append(b.results, result)
	}
	b.storage.addOpenBytes(dataBytes - b.heldBytes)
	b.heldBytes = dataBytes
}

func (b *fakeBatch) read(item fakeItem, maxBytes int) (result kv.Result) {
	s := b.storage
	if boundaries := s.FindBoundaries(item.start, item.end, b.options.Reverse, 1); len(boundaries) > 0 {
		if b.options.Reverse {
			item.start = boundaries[0]
		} else {
			item.end = boundaries[0]
		}
		result = b.read(item, maxBytes)
		if result.Status == kv.Complete {
			result.Status, result.ResumeKey = kv.Resume, bytes.Clone(boundaries[0])
		}
		return result
	}
	entries := s.getEntries(item.start, item.end)
	for i := range entries {
		e := entries[i]
		if b.options.Reverse {
			e = entries[len(entries)-1-i]
		}
		data := bytes.Clone(e.value)
		if item.end != nil {
			data = readwire.AppendEntry(nil, e.key, e.value)
		}
		isSplit := item.end != nil && s.random.Float64() < s.splitProbability
		isFull := len(result.Data)+len(data) > maxBytes
		if isSplit || isFull || item.rowLimit > 0 && i == item.rowLimit || i > 0 && i == b.options.SpanKeyLimit {
			result.Status = kv.Resume
			if isFull {
				result.NeededBytes = len(data)
			}
			if item.end != nil && (i > 0 || isSplit) {
				result.ResumeKey = bytes.Clone(e.key)
				if b.options.Reverse {
					result.ResumeKey = append(result.ResumeKey, 0)
				}
			}
			return result
		}
		s.keysRead++
		s.spreadKeyCount += min(b.options.SpreadNumber, 1)
		b.keyCount++
		result.Data, result.Found = append(result.Data, data...), item.end == nil
	}
	return result
}

func (b *fakeBatch) Poll() (bool, error) {
	if b.results != nil && b.number == b.storage.failingBatch {
		return true, errInjected
	}
	return b.results != nil, nil
}

func (b *fakeBatch) ReadResult(index int, result *kv.Result) { *result = b.results[index] }
func (b *fakeBatch) Stats() kv.Stats                         { return kv.Stats{KeysRead: b.keyCount, Requests: 1} }

// Release overwrites the replies, so that a use after release gives a wrong result.
func (b *fakeBatch) Release() {
	s := b.storage
	for _, result := range b.results {
		clear(result.Data)
		clear(result.ResumeKey)
	}
	s.inFlight = slices.DeleteFunc(s.inFlight, func(other *fakeBatch) bool { return other == b })
	s.openCount--
	s.addOpenBytes(-b.heldBytes)
	b.storage = nil
}

func (s *fakeStorage) CountStores() int { return 4 }

func (s *fakeStorage) IsShareable() bool { return true }

func (s *fakeStorage) clone() storage {
	return &fakeStorage{
		entries: s.entries, random: rand.New(rand.NewPCG(1, 0)), splitProbability: s.splitProbability, failingBatch: s.failingBatch,
		hasFixedLatency: s.hasFixedLatency, waitDuration: s.waitDuration,
	}
}

func (s *fakeStorage) End() {
	if s.openCount > 0 {
		panic("a worker has not released its batches")
	}
}
