package mvcc

import (
	"bytes"
	"math/rand/v2"
	"sync"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

const (
	// maxLoadSamples bounds the read samples, and the write samples, of one report.
	maxLoadSamples = 32
)

// loadSampler attributes a store's traffic to a bounded number of keys.
type loadSampler struct {
	mutex         sync.Mutex
	reads, writes reservoir
}

// reservoir draws keys with replacement, each with a probability proportional to its weight.
type reservoir struct {
	samples          [maxLoadSamples]sample
	keyCount, weight uint64
}

type sample struct {
	groupID uint32
	key     []byte
}

// add offers keyCount keys of a total weight. drawKey returns one of them.
func (r *reservoir) add(groupID uint32, keyCount, weight uint64, drawKey func() []byte) {
	r.keyCount += keyCount
	r.weight += weight
	// Stochastic rounding replaces the expected number of samples with a single random draw.
	replacedCount := (weight*maxLoadSamples + rand.Uint64N(r.weight)) / r.weight
	if replacedCount == 0 {
		return
	}
	for _, index := range rand.Perm(maxLoadSamples)[:replacedCount] {
		r.samples[index] = sample{groupID, append(r.samples[index].key[:0], drawKey()...)}
	}
}

// take passes each sample and its share of the totals to visit, and empties the reservoir.
func (r *reservoir) take(visit func(groupID uint32, key []byte, keyCount, weight uint64)) {
	for index := uint64(0); index < maxLoadSamples && r.weight > 0; index++ {
		sample := &r.samples[index]
		visit(sample.groupID, bytes.Clone(sample.key), (r.keyCount+index)/maxLoadSamples, (r.weight+index)/maxLoadSamples)
	}
	r.keyCount, r.weight = 0, 0
}

// RecordReads implements reads.Source.
func (e *Engine) RecordReads(groupID uint32, key []byte, keyCount uint64) {
	e.load.mutex.Lock()
	defer e.load.mutex.Unlock()
	e.load.reads.add(groupID, keyCount, keyCount, func() []byte { return key })
}

func (s *loadSampler) recordWrites(groupID uint32, writes []storepb.Write) {
	size := 0
	for _, write := range writes {
		size += len(write.Key) + len(write.Value)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writes.add(groupID, uint64(len(writes)), uint64(size), func() []byte { return writes[rand.IntN(len(writes))].Key })
}

// TakeLoadReport returns the traffic since the previous call.
func (e *Engine) TakeLoadReport() *storepb.LoadReport {
	report := &storepb.LoadReport{}
	e.load.mutex.Lock()
	defer e.load.mutex.Unlock()
	e.load.reads.take(func(groupID uint32, key []byte, keyCount, _ uint64) {
		report.Samples = append(report.Samples, &storepb.LoadSample{GroupId: groupID, Key: key, ReadKeys: keyCount})
	})
	e.load.writes.take(func(groupID uint32, key []byte, keyCount, size uint64) {
		report.Samples = append(report.Samples, &storepb.LoadSample{GroupId: groupID, Key: key, WrittenKeys: keyCount, WrittenBytes: size})
	})
	return report
}
