package transport

import (
	"encoding/binary"
	"fmt"
)

// A frame is a little-endian uint32 body length, a frameKind, a Method and the body. The bodies of
// the four call kinds start with a uint64 call ID.
const (
	frameHeaderBytes = 6
	callIDBytes      = 8
	maxBodyBytes     = MaxPayloadBytes + callIDBytes
)

type frameKind uint8

const (
	kindMessage frameKind = iota
	kindCall
	kindReply
	kindError
	kindCancel
	kindPing
	kindPong
	kindChunk
	kindEnd
	kindCount
)

type frameHeader struct {
	bodyBytes int
	kind      frameKind
	method    Method
}

func (h frameHeader) appendTo(data []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(data, uint32(h.bodyBytes)), byte(h.kind), byte(h.method))
}

// decodeFrameHeader decodes the first frameHeaderBytes of data.
func decodeFrameHeader(data []byte) (frameHeader, error) {
	header := frameHeader{int(binary.LittleEndian.Uint32(data)), frameKind(data[4]), Method(data[5])}
	if header.bodyBytes > maxBodyBytes {
		return header, fmt.Errorf("frame of %d bytes exceeds the limit of %d", header.bodyBytes, maxBodyBytes)
	}
	if header.kind >= kindCount {
		return header, fmt.Errorf("unknown frame kind %d", header.kind)
	}
	return header, nil
}
