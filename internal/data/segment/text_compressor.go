package segment

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"
)

const (
	maxDictionaryEntryCount = 256
	maxDictionarySize       = 4096
	// minBlockLength is the mean cell length from which repetitions inside a cell are searched.
	minBlockLength = 512
	// maxBlockRatio is the compressed fraction that symbols reach on prose, and that blocks must match.
	maxBlockRatio = 0.5
)

// yieldTextCount short texts take about 0.1 ms to encode.
const yieldTextCount = 256

// textCompressor chooses the encoding of each batch of a text column, and collects the models of one file.
type textCompressor struct {
	yield         func()
	trainedModels *modelCache
	models        []*textModel
	dictionaries  map[columnID]*dictionaryBuilder
	// symbolEncodings has the text encoding of each trained model that is in models.
	symbolEncodings map[*trainedModel]int
	output          stringList
	codes           []uint8
}

// dictionaryBuilder extends one dictionary for all batches of a column, until it overflows.
type dictionaryBuilder struct {
	model       textModel
	codesByText map[string]uint8
	// likelyCodes is indexed by a hash of the start of a text, and spares most lookups in codesByText.
	likelyCodes   [1 << 12]uint8
	textEncoding  int
	hasOverflowed bool
}

func (c *textCompressor) resetModels() {
	c.models, c.trainedModels = nil, &modelCache{}
	c.dictionaries = map[columnID]*dictionaryBuilder{}
	c.symbolEncodings = map[*trainedModel]int{}
}

func (c *textCompressor) addModel(model *textModel) (textEncoding int) {
	c.models = append(c.models, model)
	return textFirstModel + len(c.models) - 1
}

// compressStream converts the texts of s with the first encoding that suits them, if any does.
func (c *textCompressor) compressStream(column columnID, s *streamBuilder) {
	s.texts.data = slices.Grow(s.texts.data, maxSymbolLength)
	if c.applyDictionary(column, s) {
		return
	}
	s.numberTextRuns()
	if !c.applyBlocks(s) {
		c.applySymbols(column, s)
	}
}

func (c *textCompressor) applyDictionary(column columnID, s *streamBuilder) bool {
	builder := c.dictionaries[column]
	if builder == nil {
		builder = &dictionaryBuilder{codesByText: map[string]uint8{}}
		c.dictionaries[column] = builder
	}
	if builder.hasOverflowed {
		return false
	}
	c.codes = builder.appendCodes(c.codes[:0], &s.texts)
	if builder.hasOverflowed {
		return false
	}
	if builder.textEncoding == textPlain {
		builder.textEncoding = c.addModel(&builder.model)
	}
	for index, code := range c.codes {
		s.values[index] = int64(code)
	}
	s.textEncoding = builder.textEncoding
	s.storesText = false
	return true
}

func (d *dictionaryBuilder) appendCodes(codes []uint8, texts *stringList) []uint8 {
	entries := &d.model.dictionary
	previousCount := entries.getCount()
	// A dictionary is resident, so an entry must stand for several cells.
	maxCount := min(maxDictionaryEntryCount, previousCount+texts.getCount()/4)
	for index := range texts.getCount() {
		text := texts.getString(index)
		head := binary.LittleEndian.Uint64(text[:8]) & getMask(8*uint(len(text)))
		likelyCode := &d.likelyCodes[(head+uint64(len(text)))*goldenRatio>>52]
		if int(*likelyCode) < entries.getCount() && bytes.Equal(text, entries.getString(int(*likelyCode))) {
			codes = append(codes, *likelyCode)
			continue
		}
		code, found := d.codesByText[string(text)]
		if !found {
			if entries.getCount() >= maxCount || len(entries.data)+len(text) > maxDictionarySize {
				entries.truncateTo(previousCount)
				d.codesByText = nil
				d.hasOverflowed = true
				break
			}
			code = uint8(entries.getCount())
			d.codesByText[string(text)] = code
			entries.addString(text)
		}
		*likelyCode = code
		codes = append(codes, code)
	}
	return codes
}

func (c *textCompressor) applyBlocks(s *streamBuilder) bool {
	if len(s.texts.data) < minBlockLength*s.texts.getCount() || c.encodeTexts(s, appendBlock) > maxBlockRatio {
		return false
	}
	c.replaceTexts(s, textBlocks)
	return true
}

func appendBlock(buffer, text []byte) []byte {
	buffer = slices.Grow(buffer, s2.MaxEncodedLen(len(text)))
	return buffer[:len(buffer)+len(s2.Encode(buffer[len(buffer):cap(buffer)], text))]
}

// appendDecodedBlock is the inverse of appendBlock.
func appendDecodedBlock(buffer, block []byte) (result []byte, isValid bool) {
	length, err := s2.DecodedLen(block)
	if err != nil || length > MaxEntrySize {
		return buffer, false
	}
	buffer = slices.Grow(buffer, length)
	_, err = s2.Decode(buffer[len(buffer):len(buffer)+length], block)
	return buffer[:len(buffer)+length], err == nil
}

func (c *textCompressor) applySymbols(column columnID, s *streamBuilder) {
	trained := c.trainedModels.getOrTrain(column, &s.texts)
	if trained == nil || !trained.isUseful() {
		return
	}
	textEncoding, isInFile := c.symbolEncodings[trained]
	isLarge := len(s.texts.data) >= minTrainingSize
	if !isInFile && !isLarge {
		return
	}
	ratio := c.encodeTexts(s, trained.encoder.appendEncoded)
	if isLarge && ratio > trained.ratio*maxRatioDrift {
		trained.hasDrifted = true
	}
	if ratio > maxUsefulRatio {
		return
	}
	if !isInFile {
		textEncoding = c.addModel(&textModel{symbols: &trained.encoder.symbolTable})
		c.symbolEncodings[trained] = textEncoding
	}
	c.replaceTexts(s, textEncoding)
}

// encodeTexts fills c.output and returns the compressed fraction.
func (c *textCompressor) encodeTexts(s *streamBuilder, appendEncoded func(buffer, text []byte) []byte) float64 {
	c.output.truncateTo(0)
	for index := range s.texts.getCount() {
		if index%yieldTextCount == 0 {
			c.yield()
		}
		c.output.data = appendEncoded(c.output.data, s.texts.getString(index))
		c.output.endString()
	}
	return float64(len(c.output.data)+1) / float64(len(s.texts.data)+1)
}

func (c *textCompressor) replaceTexts(s *streamBuilder, textEncoding int) {
	s.texts, c.output = c.output, s.texts
	s.textEncoding = textEncoding
}
