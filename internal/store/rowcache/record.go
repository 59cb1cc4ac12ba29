package rowcache

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	useCountBits = 2
	maxUseCount  = 1<<useCountBits - 1
)

// record is the stored form of a key and its value:
//
//	varint: key length << useCountBits | use count
//	varint: payload length
//	key
//	payload: varint file ID, value
//
// The use count starts at 1, rises with each hit and falls with each compaction. It is 0 if and only if the index has no
// entry for the record. The first byte is never 0.
type record []byte

func getPayloadLength(key *Key, value []byte) int {
	return protowire.SizeVarint(key.FileID) + len(value)
}

func getRecordSize(key *Key, value []byte) int {
	return protowire.SizeVarint(uint64(len(key.Bytes))<<useCountBits) + len(key.Bytes) + protowire.SizeBytes(getPayloadLength(key, value))
}

// encode fills r, whose length must be the result of getRecordSize.
func (r record) encode(key *Key, value []byte, useCount uint8) {
	data := binary.AppendUvarint(r[:0], uint64(len(key.Bytes))<<useCountBits|uint64(useCount))
	data = binary.AppendUvarint(data, uint64(getPayloadLength(key, value)))
	data = binary.AppendUvarint(append(data, key.Bytes...), key.FileID)
	copy(r[len(data):], value)
}

// decodeRecord returns the record at the start of data, and its parts.
func decodeRecord(data []byte) (stored record, key, payload []byte) {
	header, headerLength := binary.Uvarint(data)
	payloadLength, lengthBytes := binary.Uvarint(data[headerLength:])
	keyStart := headerLength + lengthBytes
	keyEnd := keyStart + int(header>>useCountBits)
	stored = data[:keyEnd+int(payloadLength)]
	return stored, stored[keyStart:keyEnd], stored[keyEnd:]
}

func splitPayload(payload []byte) (fileID uint64, value []byte) {
	fileID, length := binary.Uvarint(payload)
	return fileID, payload[length:]
}

func (r record) getUseCount() uint8 { return r[0] & maxUseCount }

func (r record) setUseCount(count uint8) { r[0] = r[0]&^maxUseCount | count }
