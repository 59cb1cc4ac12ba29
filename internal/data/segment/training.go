package segment

import (
	"math/rand/v2"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

const (
	sampleSize      = 32 << 10
	maxSampleLength = 512
	// minTrainingSize is the least text that can repay a resident symbol table.
	minTrainingSize = 16 << 10
	// retrainingInterval is the text that a column encodes before it is trained again. It keeps
	// training, which takes about 8 ms, below a tenth of the encoding time.
	retrainingInterval = 16 << 20
	// maxUsefulRatio is the greatest compressed fraction that is worth decoding.
	maxUsefulRatio = 0.9
	// maxRatioDrift is the factor by which compression may worsen before a table is outdated.
	maxRatioDrift = 1.15
	// maxCachedModelCount bounds modelCache to 23 MiB.
	maxCachedModelCount = 128
)

// modelCache has the symbol tables that were trained for one file. Symbols are parts of values, so a table
// that served another file would outlive the erasure of those.
type modelCache struct {
	cache *lru.Cache[columnID, *trainedModel]
}

// columnID identifies the cells of one stream across batches.
type columnID struct {
	indexPrefix string
	isKey       bool
	position    int
	kind        encoding.CellKind
}

// trainedModel is the result of training on one column.
type trainedModel struct {
	encoder *symbolEncoder
	// ratio is the compressed fraction of a sample that was not used for training.
	ratio float64
	// usedSize counts the text that was offered to the model.
	usedSize int
	// hasDrifted records that a later batch compressed worse than ratio.
	hasDrifted bool
}

func (t *trainedModel) isUseful() bool { return t.ratio <= maxUsefulRatio }

func (t *trainedModel) isOutdated() bool {
	return t.usedSize >= retrainingInterval && (!t.isUseful() || t.hasDrifted)
}

// getOrTrain returns the model for texts, which need maxSymbolLength bytes of spare capacity. It
// returns nil if there is none and texts are too short for training.
func (m *modelCache) getOrTrain(column columnID, texts *stringList) *trainedModel {
	if m.cache == nil {
		m.cache, _ = lru.New[columnID, *trainedModel](maxCachedModelCount)
	}
	model, found := m.cache.Get(column)
	if len(texts.data) >= minTrainingSize && (!found || model.isOutdated()) {
		model = trainModel(texts)
		m.cache.Add(column, model)
	}
	if model != nil {
		model.usedSize += len(texts.data)
	}
	return model
}

func trainModel(texts *stringList) *trainedModel {
	random := rand.New(rand.NewPCG(1, 1)) // A fixed seed makes equal input produce equal files.
	encoder := trainSymbols(drawSamples(texts, random))
	var codes []byte
	size := 0
	for _, text := range drawSamples(texts, random) {
		codes = encoder.appendEncoded(codes, text)
		size += len(text)
	}
	return &trainedModel{encoder: encoder, ratio: float64(len(codes)) / float64(size)}
}

// drawSamples returns parts of texts. Each byte is equally likely to be in one.
func drawSamples(texts *stringList, random *rand.Rand) (samples [][]byte) {
	for size := 0; size < sampleSize; {
		offset := random.IntN(len(texts.data))
		index, _ := slices.BinarySearch(texts.ends, uint32(offset+1))
		text := texts.getString(index)[(offset-texts.getOffset(index))/maxSampleLength*maxSampleLength:]
		text = text[:min(len(text), maxSampleLength)]
		samples = append(samples, text)
		size += len(text)
	}
	return samples
}
