package readwire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	testHeader = Header{
		ID: 1 << 60, Timestamp: 300, RouteVersion: 301, MaxBytes: 1 << 20, Reverse: true, Bulk: true,
		TransactionID: 9, Sequence: 4, Program: []byte("program"),
	}
	longField   = bytes.Repeat([]byte{7}, 300)
	testResults = []Result{
		{Code: Complete, Data: longField},
		{Code: Absent},
		{Code: Resume, Data: AppendEntry(nil, []byte("key"), nil), ResumeKey: []byte("next"), NeededBytes: 1000},
		{Code: Failed, Data: []byte("message")},
	}
)

func buildTestRequest() []byte {
	request := AppendPoint(AppendGroup(AppendHeader(nil, &testHeader), Group{1, 2, 3}), longField)
	return AppendSpan(AppendGroup(request, Group{4, 5 << 32, 6}), []byte("a"), nil, 50)
}

func buildTestReply() []byte {
	reply := AppendReplyHeader(nil, 77)
	for index := range testResults {
		reply = AppendResult(reply, &testResults[index])
	}
	SetKeysRead(reply, 12)
	return reply
}

func TestRequestRoundTrip(t *testing.T) {
	var reader RequestReader
	var header Header
	var item Item
	require.NoError(t, reader.Reset(buildTestRequest(), &header))
	require.Equal(t, testHeader, header)
	require.True(t, reader.Next(&item))
	require.Equal(t, Item{Start: longField}, item)
	require.Equal(t, Group{1, 2, 3}, reader.Group)
	require.True(t, reader.Next(&item))
	require.Equal(t, Item{Start: []byte("a"), End: []byte{}, RowLimit: 50}, item, "an empty end is not a point")
	require.Equal(t, Group{4, 5 << 32, 6}, reader.Group)
	require.False(t, reader.Next(&item))
	require.NoError(t, reader.Err())
}

func TestItemWithoutGroupIsMalformed(t *testing.T) {
	var reader RequestReader
	request := AppendPoint(AppendHeader(nil, &testHeader), []byte("key"))
	require.NoError(t, reader.Reset(request, &Header{}))
	require.False(t, reader.Next(&Item{}))
	require.ErrorIs(t, reader.Err(), ErrMalformed)
}

func decodeResults(reply []byte, count int) ([]Result, error) {
	var reader ReplyReader
	results, err := make([]Result, count), reader.Reset(reply)
	for index := 0; index < count && err == nil; index++ {
		err = reader.Next(&results[index])
	}
	return results, err
}

func TestTruncatedReplyIsNeverComplete(t *testing.T) {
	reply := buildTestReply()
	results, err := decodeResults(reply, len(testResults))
	require.NoError(t, err)
	require.Equal(t, testResults, results)
	for length := range reply {
		_, err := decodeResults(reply[:length], len(testResults))
		require.ErrorIs(t, err, ErrMalformed, "length %d", length)
	}
}

func TestEntrySizeIsExact(t *testing.T) {
	for _, length := range []int{0, 1, 127, 128, 16383, 16384} {
		value := make([]byte, length)
		data := AppendEntry(nil, longField, value)
		require.Len(t, data, GetEntrySize(longField, value))
		key, decoded, rest := NextEntry(data)
		require.Equal(t, [][]byte{longField, value, {}}, [][]byte{key, decoded, rest})
	}
}

func FuzzReply(f *testing.F) {
	f.Add(buildTestReply())
	f.Fuzz(func(t *testing.T, reply []byte) {
		results, err := decodeResults(reply, 3)
		if err != nil {
			return
		}
		encoded := AppendReplyHeader(nil, 0)
		for index := range results {
			encoded = AppendResult(encoded, &results[index])
			for key, _, rest := NextEntry(results[index].Data); key != nil; key, _, rest = NextEntry(rest) {
				require.Less(t, len(rest), len(results[index].Data))
			}
		}
		again, err := decodeResults(encoded, 3)
		require.NoError(t, err)
		require.Equal(t, results, again)
	})
}

// BenchmarkDecodePage decodes the messages of one page: 50 index entries, and 50 keys with their rows.
func BenchmarkDecodePage(b *testing.B) {
	const rowCount = 50
	key, row := make([]byte, 13), make([]byte, 100)
	request, reply := AppendGroup(AppendHeader(nil, &testHeader), Group{1, 2, 3}), AppendReplyHeader(nil, 1)
	var entries []byte
	for range rowCount {
		request, reply = AppendPoint(request, key), AppendComplete(reply, row)
		entries = AppendEntry(entries, key, nil)
	}
	var (
		requestReader RequestReader
		replyReader   ReplyReader
		header        Header
		item          Item
		result        Result
	)
	for b.Loop() {
		for rest := entries; len(rest) > 0; {
			_, _, rest = NextEntry(rest)
		}
		_, _ = requestReader.Reset(request, &header), replyReader.Reset(reply)
		for requestReader.Next(&item) {
			_ = replyReader.Next(&result)
		}
	}
	require.Equal(b, row, result.Data)
}
