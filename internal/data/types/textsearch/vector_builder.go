package textsearch

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// occurrence has the position 0 for a lexeme without positions.
type occurrence struct {
	lexeme   string
	position position
}

// vectorBuilder takes lexemes in any order.
type vectorBuilder struct {
	maxPositionCount int
	occurrences      []occurrence
	// compactedCount is the number of occurrences that the last compaction left.
	compactedCount int
	err            error
}

func (b *vectorBuilder) add(lexeme string, current position) {
	const minCompactedCount = 1 << 15
	if b.err != nil {
		return
	}
	b.occurrences = append(b.occurrences, occurrence{lexeme, current})
	// Word numbers saturate, so the removal of duplicates bounds the memory for a long document.
	if len(b.occurrences) > minCompactedCount+2*b.compactedCount {
		_, b.err = b.build()
	}
}

// addVector adds offset to the word numbers of v, and returns the greatest that v has.
func (b *vectorBuilder) addVector(v Vector, offset int) (lastWordNumber int) {
	for lexeme, positions := range v.entries() {
		if positions == "" {
			b.add(lexeme, 0)
		}
		for index := range positions.getCount() {
			current := positions.get(index)
			lastWordNumber = max(lastWordNumber, current.getWordNumber())
			b.add(lexeme, newPosition(current.getWordNumber()+offset, current.getWeight()))
		}
	}
	return lastWordNumber
}

// compact sorts the occurrences, and keeps the greatest weight of each word.
func (b *vectorBuilder) compact() {
	slices.SortFunc(b.occurrences, func(left, right occurrence) int {
		if order := strings.Compare(left.lexeme, right.lexeme); order != 0 {
			return order
		}
		return cmp.Or(left.position.getWordNumber()-right.position.getWordNumber(), right.position.getWeight()-left.position.getWeight())
	})
	b.occurrences = slices.CompactFunc(b.occurrences, func(left, right occurrence) bool {
		return left.position.getWordNumber() == right.position.getWordNumber() && left.lexeme == right.lexeme
	})
	b.compactedCount = len(b.occurrences)
}

func (b *vectorBuilder) build() (Vector, error) {
	const usualEntryBytes = 12
	if b.err != nil {
		return "", b.err
	}
	b.compact()
	result, lexemeCount, storedBytes := make([]byte, countBytes, countBytes+usualEntryBytes*len(b.occurrences)), 0, 0
	for rest := b.occurrences; len(rest) > 0; lexemeCount++ {
		lexeme, start, end := rest[0].lexeme, 0, 1
		for end < len(rest) && rest[end].lexeme == lexeme {
			end++
		}
		if rest[0].position == 0 {
			start = 1
		}
		kept := rest[start:min(end, start+b.maxPositionCount)]
		result = appendLexemeHeader(result, lexeme, len(kept))
		for _, current := range kept {
			result = binary.BigEndian.AppendUint16(result, uint16(current.position))
		}
		storedBytes, rest = addStoredBytes(storedBytes, lexeme, len(kept)), rest[end:]
		if err := checkLexemeLength(lexeme); err != nil {
			return "", err
		}
	}
	if storedBytes > maxValueBytes {
		return "", sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "string is too long for tsvector (%d bytes, max %d bytes)", storedBytes, maxValueBytes)
	}
	binary.BigEndian.PutUint32(result, uint32(lexemeCount))
	return Vector(result), nil
}

func checkLexemeLength(lexeme string) error {
	if len(lexeme) > maxLexemeBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "word is too long (%d bytes, max %d bytes)", len(lexeme), maxLexemeBytes)
	}
	return nil
}
