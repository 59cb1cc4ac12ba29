package reads

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

func TestEachTimeLimitEndsARequestWithProgress(t *testing.T) {
	for name, isBulk := range map[string]bool{"page run time": false, "bulk run time": true, "admitted time": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, fixtureOptions{
				rowCount: 100, getText: func(id int) string { return strings.Repeat(getShortText(id), 1000) }, configure: timeLimits[name],
			})
			program := buildProgram(t, "1%", strings.Repeat("z", 3500))
			for _, isReverse := range []bool{false, true} {
				header := readwire.Header{Bulk: isBulk, Reverse: isReverse, Program: program}
				require.Equal(t, readwire.Resume, f.readItems(header, buildSpan(0, 100))[0].Code)
				expected, matchCount := "", 0
				for index := range 100 {
					id := map[bool]int{false: index, true: 99 - index}[isReverse]
					if result := f.readItems(header, buildPoint(id))[0]; result.Code == readwire.Complete {
						expected += string(readwire.AppendEntry(nil, buildKey(id), result.Data))
						matchCount++
					}
				}
				require.Positive(t, matchCount)
				require.Equal(t, []string{expected}, f.readToEnd(header, buildSpan(0, 100)))
			}
		})
	}
}

func TestRequestOutlastsTheSetupOfItsList(t *testing.T) {
	const rowCount, elementCount = 300, 100_000
	elements := make([]types.Datum, elementCount)
	for index := range elements {
		elements[index] = types.NewInt(int64(rowCount - 1 + index*7919%elementCount))
	}
	filter, err := expr.NewQuantified("=", false, expr.NewColumn(0, "", types.Int8), expr.NewConstant(types.NewArray(elements), types.Int8.Array()))
	require.NoError(t, err)
	header := readwire.Header{Program: buildFilterProgram(t, 1, filter)}
	for _, name := range []string{"page run time", "admitted time"} {
		f := newFixture(t, fixtureOptions{rowCount: rowCount, getText: getShortText, configure: timeLimits[name]})
		answer := f.readToEnd(header, buildSpan(0, rowCount))[0]
		key, _, rest := readwire.NextEntry([]byte(answer))
		require.Equal(t, buildKey(rowCount-1), key)
		require.Empty(t, rest)
		require.LessOrEqual(t, f.lastID, uint64(rowCount/10), "requests ended before they had sorted the list")
	}
}

func TestFilterOfOneRowYieldsItsCoreAndIsCancelled(t *testing.T) {
	f := newFixture(t, fixtureOptions{rowCount: 1, getText: func(int) string { return strings.Repeat("lorem ipsum ", 300_000) }})
	initialCount, getReadCount := getMetric(t, "cancelled_reads_total", ""), trackMetric(t, "device_reads_total", "")
	// The match takes minutes.
	header := readwire.Header{Bulk: true, Program: buildProgram(t, "%"+strings.Repeat("_", 20_000)+"refund%")}
	f.sendMessages(readwire.MethodRequest, f.buildRequest(header, 0, buildSpan(0, 1)))
	slowID := f.lastID
	require.Eventually(t, func() bool { return getReadCount() > 0 }, time.Minute, time.Millisecond)
	for range 20 {
		require.Equal(t, readwire.Complete, f.readItems(readwire.Header{Bulk: true}, buildPoint(0))[0].Code)
	}
	f.sendMessages(readwire.MethodCancel, binary.LittleEndian.AppendUint64(nil, slowID))
	require.Eventually(t, func() bool { return getMetric(t, "cancelled_reads_total", "") > initialCount }, time.Minute, time.Millisecond)
	require.Empty(t, f.replies)
}

func TestReplyIsASmallPartOfTheBuffers(t *testing.T) {
	const bufferBytes = 16 << 20
	f := newFixture(t, fixtureOptions{rowCount: 50_000, getText: getShortText, bufferBytes: bufferBytes})
	result := f.readItems(readwire.Header{Bulk: true}, buildSpan(0, 50_000))[0]
	require.Equal(t, readwire.Resume, result.Code)
	require.InDelta(t, bufferBytes/replyBufferShare, len(result.Data), 100)
}
