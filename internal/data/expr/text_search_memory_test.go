package expr

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/typestest"
)

// heapSampler compares the live heap with the reservation at cancellation points whose distance grows.
type heapSampler struct {
	t                           *testing.T
	initialBytes, reservedBytes int
	checkCount, nextSample      int
}

func measureLiveBytes() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func (s *heapSampler) ReserveTotal(totalBytes int) error {
	s.reservedBytes = max(s.reservedBytes, totalBytes)
	return checkSize(int64(totalBytes), maxValueBytes)
}

func (s *heapSampler) CheckInterrupt() error {
	const unreservedBytes = 1 << 20
	if s.checkCount++; s.checkCount > s.nextSample {
		s.nextSample *= 2
		require.Less(s.t, measureLiveBytes()-s.initialBytes, s.reservedBytes+unreservedBytes)
	}
	return nil
}

// It measures the heap of the process, so it must not be parallel.
func TestTextSearchReservesItsMemory(t *testing.T) {
	var lexemes, manyPositions []string
	for index := range 2000 {
		lexemes = append(lexemes, fmt.Sprintf("a%d:%d", index, index+1))
	}
	for index := range 64 * 255 {
		manyPositions = append(manyPositions, fmt.Sprintf("a%d:%d", index/255, index+1))
	}
	for _, test := range []struct {
		name, function, query string
		document              []string
		isRefused             bool
	}{
		{"phrase nested to the right", "@@", strings.Repeat("a:*<->(", 300) + "a:*" + strings.Repeat(")", 300), manyPositions, false},
		{"negations far apart", "@@", strings.Repeat("!a:*<16384>", 300) + "!a:*", manyPositions, true},
		{"many terms for each lexeme", "ts_rank_cd", strings.Repeat("a:*|", 2000) + "a:*", lexemes, true},
		{"many words for each term", "ts_rank_cd", strings.Repeat("a:*&", 300) + "b", manyPositions, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			operands := []Expr{
				NewConstant(typestest.MustParse(types.TSVector, strings.Join(test.document, " ")), types.TSVector), NewColumn(0, "query", types.TSQuery),
			}
			call, err := NewFunction(test.function, operands)
			require.NoError(t, err)
			row := []types.Datum{typestest.MustParse(types.TSQuery, test.query)}
			sampler := &heapSampler{t: t, initialBytes: measureLiveBytes(), nextSample: 1}
			_, err = call.Eval(&Context{Memory: sampler, Interrupter: sampler}, row)
			require.Equal(t, test.isRefused, sqlerror.HasCode(err, pgerrcode.ProgramLimitExceeded), err)
			require.Positive(t, sampler.reservedBytes)
		})
	}
}
