package bulk

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// Weights and sizes in this package are bytes of sort memory.
const (
	// Below minRangeWeight, spreading an index over more groups costs its scans more than it gains.
	minRangeWeight = 4 << 20
	maxRangeWeight = 64 << 20

	// The samples of a job, which meta keeps, take at most maxJobSampleBytes. That is about 20 keys for
	// each partition of a table of 20 billion rows.
	maxJobSampleBytes   = 24 << 20
	maxShardSampleBytes = 1 << 20
	// SamplerMemoryBytes bounds the memory of a Sampler.
	SamplerMemoryBytes = 16 << 20
	// A key takes sampleKeyOverheadBytes more in memory, and storedKeyOverheadBytes more in meta.
	sampleKeyOverheadBytes = 48
	storedKeyOverheadBytes = 6
)

// weightedKey stands for the entries near key.
type weightedKey struct {
	key    []byte
	weight float64
}

// distribution is a sorted sample.
type distribution []weightedKey

func (d distribution) sort() {
	slices.SortFunc(d, func(a, b weightedKey) int { return bytes.Compare(a.key, b.key) })
}

func (d distribution) sumWeights() (sum float64) {
	for _, sampled := range d {
		sum += sampled.weight
	}
	return sum
}

// clip returns the keys from start up to end.
func (d distribution) clip(start, end []byte) distribution {
	compare := func(sampled weightedKey, bound []byte) int { return bytes.Compare(sampled.key, bound) }
	first, _ := slices.BinarySearchFunc(d, start, compare)
	limit, _ := slices.BinarySearchFunc(d, end, compare)
	return d[first:limit]
}

// thin returns keys at count even steps of weight, from a random offset. With a fixed offset, shards
// with the same distribution would all choose the same keys.
func (d distribution) thin(count int) distribution {
	stepWeight := d.sumWeights() / float64(count)
	result, position := d[:0], rand.Float64()
	for _, sampled := range d {
		position += sampled.weight / stepWeight
		if stepCount := math.Floor(position); stepCount > 0 {
			result = append(result, weightedKey{sampled.key, stepCount * stepWeight})
			position -= stepCount
		}
	}
	return result
}

func mergeSamples(samples []*bulkpb.Sample) (merged distribution) {
	for _, sample := range samples {
		for i, key := range sample.Keys {
			merged = append(merged, weightedKey{key, float64(sample.Weights[i])})
		}
	}
	merged.sort()
	return merged
}

// Sampler summarizes the entries of sampled rows. The zero value is empty.
type Sampler struct {
	keys     distribution
	keyBytes int
}

// Add adds an entry.
func (s *Sampler) Add(key, value []byte) {
	weight := float64(job.GetSortBytes(key, value))
	key = job.CloneSampleKey(key)
	s.keys = append(s.keys, weightedKey{key, weight})
	s.keyBytes += len(key)
	if s.keyBytes+len(s.keys)*sampleKeyOverheadBytes > SamplerMemoryBytes {
		s.shrink(0.25)
	}
}

func (s *Sampler) shrink(fraction float64) {
	s.keys.sort()
	s.keys = s.keys.thin(int(math.Ceil(fraction * float64(len(s.keys)))))
	s.keyBytes = 0
	for _, sampled := range s.keys {
		s.keyBytes += len(sampled.key)
	}
}

// Finish returns the sample of one of shardCount shards, with all weights multiplied by scale.
func (s *Sampler) Finish(scale float64, shardCount int) *bulkpb.Sample {
	limitBytes := min(maxJobSampleBytes/shardCount, maxShardSampleBytes)
	if sizeBytes := s.keyBytes + len(s.keys)*storedKeyOverheadBytes; sizeBytes > limitBytes {
		s.shrink(float64(limitBytes) / float64(sizeBytes))
	}
	sample := &bulkpb.Sample{}
	for _, sampled := range s.keys {
		sample.Keys = append(sample.Keys, sampled.key)
		sample.Weights = append(sample.Weights, uint64(sampled.weight*scale))
	}
	return sample
}

// chooseSplitKeys returns requiredKeys, and the keys that divide the ranges between them to an even size.
func chooseSplitKeys(sample distribution, indexIDs []uint32, requiredKeys [][]byte, groupCount int) [][]byte {
	bounds := slices.Clone(requiredKeys)
	rangeWeights := map[uint32]float64{}
	for _, indexID := range indexIDs {
		start, end := rangemap.GetIndexStart(indexID), rangemap.GetIndexStart(indexID+1)
		bounds = append(bounds, start, end)
		// Every group gets the same number of ranges.
		groupWeight := sample.clip(start, end).sumWeights() / float64(max(groupCount, 1))
		rangeWeights[indexID] = max(groupWeight/math.Floor(groupWeight/maxRangeWeight+1), minRangeWeight)
	}
	slices.SortFunc(bounds, bytes.Compare)
	splitKeys := slices.Clone(requiredKeys)
	for i := 1; i < len(bounds); i++ {
		if rangeWeight, isInJob := rangeWeights[encoding.GetIndexID(bounds[i-1])]; isInJob {
			splitKeys = sample.clip(bounds[i-1], bounds[i]).appendQuantiles(splitKeys, rangeWeight)
		}
	}
	return splitKeys
}

// appendQuantiles appends the keys that divide d into equal parts of about rangeWeight.
func (d distribution) appendQuantiles(keys [][]byte, rangeWeight float64) [][]byte {
	totalWeight := d.sumWeights()
	rangeWeight = totalWeight / max(math.Round(totalWeight/rangeWeight), 1)
	weight, rangeStart := 0.0, 0
	for i := 1; i < len(d); i++ {
		weight += d[i-1].weight
		if weight < rangeWeight {
			continue
		}
		weight = math.Mod(weight, rangeWeight)
		// A read of one value of the first column should need one range, unless that value is large.
		key := d[i].key
		if prefix := key[:encoding.GetPrefixLength(key)]; !bytes.HasPrefix(d[(rangeStart+3*i)/4].key, prefix) {
			key = prefix
		}
		keys = append(keys, key)
		rangeStart = i
	}
	return keys
}
