package segment

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

// A packed value is the value of one row apart from its page, with its text still encoded by the models of its file.
// It exists only in memory, and is a sequence of:
//
//	header   varint: the length of literal * (the file's model count + 1) + the model's index + 1
//	literal  the original bytes of cells without a model
//	text     a dictionary code, or a varint length and symbol codes
//
// The last element may have no text, and then has the model index -1.

// AppendPackedValue is AppendValue in the form that index.AppendUnpackedValue decodes. The page must belong to index.
// If the result would exceed maxLength, it returns false without decoding any longer cell.
func (p *Page) AppendPackedValue(buffer []byte, index *Index, row int, fields FieldMask, maxLength int) (result []byte, isPacked bool) {
	maxLength += len(buffer)
	p.scratch = p.scratch[:0]
	flushLiteral := func(modelIndex int) {
		buffer = binary.AppendUvarint(buffer, uint64(len(p.scratch)*(len(index.models)+1)+modelIndex+1))
		buffer = append(buffer, p.scratch...)
		p.scratch = p.scratch[:0]
	}
	streams := p.selectValueStreams(fields)
	for streamIndex := range streams {
		s := &streams[streamIndex]
		if !s.hasCell(p.data, row) {
			continue
		}
		if !fields.getOutputKind(s).HasText() {
			p.scratch = p.appendCells(p.scratch, streams[streamIndex:streamIndex+1], row, fields)
			continue
		}
		code, text, length := s.locateText(p.data, row)
		switch {
		case s.isMalformed || len(buffer)+len(p.scratch)+length > maxLength:
			return buffer, false
		case s.model == nil || s.kind != encoding.CellBytes:
			p.scratch = s.appendCell(p.scratch, p.data, row)
		case s.storesText:
			flushLiteral(slices.Index(index.models, s.model))
			buffer = append(append(binary.AppendUvarint(buffer, uint64(length)), s.textPrefix...), text...)
		default:
			flushLiteral(slices.Index(index.models, s.model))
			buffer = append(buffer, code)
		}
	}
	if len(p.scratch) > 0 {
		flushLiteral(-1)
	}
	return buffer, len(buffer) <= maxLength
}

// locateText returns the dictionary code or the stored text of the cell of row, and the least length of its packed form.
func (s *streamReader) locateText(page []byte, row int) (code uint8, text []byte, length int) {
	index := s.countValues(page, s.countCells(page, row)+1) - 1
	if !s.storesText {
		value := uint64(s.integers.getValue(page, index))
		s.isMalformed = s.isMalformed || value >= uint64(s.model.dictionary.getCount())
		return uint8(value), nil, 1
	}
	var offsets [2]int64
	s.integers.decodeValues(page, index, offsets[:])
	if offsets[0] < 0 || offsets[0] > offsets[1] || offsets[1] > int64(len(s.text)) {
		s.isMalformed = true
		return 0, nil, 0
	}
	text = s.text[offsets[0]:offsets[1]]
	if s.usesBlocks {
		// appendCell detects an invalid block.
		length, _ = s2.DecodedLen(text)
		return 0, text, length
	}
	return 0, text, len(s.textPrefix) + len(text)
}

// AppendUnpackedValue decodes packed, which must be a result of AppendPackedValue for the same index.
func (x *Index) AppendUnpackedValue(buffer, packed []byte) []byte {
	radix := uint32(len(x.models) + 1)
	for len(packed) > 0 {
		header, literalStart := binary.Uvarint(packed)
		literalEnd, modelIndex := literalStart+int(uint32(header)/radix), int(uint32(header)%radix)-1
		buffer = append(buffer, packed[literalStart:literalEnd]...)
		packed = packed[literalEnd:]
		if modelIndex < 0 {
			break
		}
		cellStart := len(buffer)
		buffer = encoding.StartTextCell(buffer, encoding.CellBytes)
		if model := x.models[modelIndex]; model.symbols == nil {
			buffer = append(buffer, model.dictionary.getString(int(packed[0]))...)
			packed = packed[1:]
		} else {
			codeCount, codesStart := binary.Uvarint(packed)
			buffer = model.symbols.appendDecoded(buffer, packed[codesStart:][:codeCount])
			packed = packed[codesStart:][codeCount:]
		}
		buffer = encoding.FinishTextCell(buffer, encoding.CellBytes, cellStart)
	}
	return buffer
}
