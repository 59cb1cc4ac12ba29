package backup

// A delta file is a segment file that also holds deletions. A deletion's value is escapeByte alone, and a
// value that starts with escapeByte gets another. No row value does, so rows keep their column compression.
const escapeByte = 0

// AppendDeltaValue appends the stored form of a value, or of a deletion if isLive is false.
func AppendDeltaValue(stored, value []byte, isLive bool) []byte {
	if !isLive {
		return append(stored, escapeByte)
	}
	if len(value) > 0 && value[0] == escapeByte {
		stored = append(stored, escapeByte)
	}
	return append(stored, value...)
}

// DecodeDeltaValue is the inverse of AppendDeltaValue.
func DecodeDeltaValue(stored []byte) (value []byte, isLive bool) {
	if len(stored) > 0 && stored[0] == escapeByte {
		return stored[1:], len(stored) > 1
	}
	return stored, true
}
