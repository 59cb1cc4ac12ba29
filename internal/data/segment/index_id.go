package segment

import (
	"bytes"
	"crypto/sha256"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

// indexIDReserve is the least padding of a page. It lets any index ID grow to about a million.
const indexIDReserve = 2

// ReplaceIndexID returns a copy of the verified file content in which every key has indexID, in the memory of
// buffer. It decodes no row. isCopied is false if the file has several indexes, or a page has no space for the ID.
func ReplaceIndexID(buffer, content []byte, index *Index, indexID uint32, yield func()) (copied []byte, checksum Checksum, isCopied bool) {
	firstKey, lastKey := index.properties.FirstKey, index.properties.LastKey
	if len(firstKey) < encoding.IndexIDLength || !bytes.Equal(getIndexPrefix(firstKey), getIndexPrefix(lastKey)) {
		return buffer, checksum, false
	}
	result := footer{
		salt: index.salt + uint64(indexID), sections: index.sections[1:],
		firstKey: encoding.ReplaceIndexID(firstKey, indexID), lastKey: encoding.ReplaceIndexID(lastKey, indexID),
	}
	oldStream, newStream := encodeIndexIDStream(firstKey), encodeIndexIDStream(result.firstKey)
	copied, digest := buffer[:0], sha256.New()
	var page Page
	for number := range index.pageCount {
		yield()
		start := len(copied)
		copied = append(copied, content[start:][:index.PageSize(number)]...)
		if page.Load(index, copied[start:]) != nil || !page.replaceFirstStream(oldStream, newStream) {
			return copied, checksum, false
		}
		storeCRC(copied[start:], result.salt, int64(start))
		digest.Write(copied[start:])
		result.unitCounts = append(result.unitCounts, uint64(index.PageSize(number)/UnitSize))
		if number > 0 {
			result.separators.addString(encoding.ReplaceIndexID(index.separators.getSeparator(number-1), indexID))
		}
	}
	result.total.Size = int64(len(copied))
	encodedFooter := result.appendFooter(nil, index.models)
	digest.Write(encodedFooter)
	return append(copied, encodedFooter...), Checksum(digest.Sum(nil)), true
}

// encodeIndexIDStream returns the first stream of every page in the index of key.
func encodeIndexIDStream(key []byte) []byte {
	cell := encoding.SplitKey(nil, key, 1)[0]
	stream := streamBuilder{kind: cell.Kind, values: []int64{cell.Integer}, end: 1}
	stream.planStream(0, 1)
	return stream.appendStream(nil, 0, 1)
}

// replaceFirstStream changes the page's data, after which p must be loaded again.
func (p *Page) replaceFirstStream(oldStream, newStream []byte) bool {
	body := p.data[getUvarintLength(uint64(len(p.streams))) : len(p.data)-pageTrailerLength]
	otherStreams, hasOldStream := bytes.CutPrefix(body[:len(body)-p.paddingLength], oldStream)
	if !hasOldStream || len(newStream)+len(otherStreams) > len(body) {
		return false
	}
	end := len(newStream) + copy(body[len(newStream):], otherStreams)
	copy(body, newStream)
	clear(body[end:])
	return true
}
