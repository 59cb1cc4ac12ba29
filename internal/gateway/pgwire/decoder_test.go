package pgwire

import (
	"bufio"
	"bytes"
	"io"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/sql/session"
)

func encodeMessages(t testing.TB, messages ...pgproto3.FrontendMessage) (data []byte) {
	for _, message := range messages {
		var err error
		data, err = message.Encode(data)
		require.NoError(t, err)
	}
	return data
}

var sampleBind = &pgproto3.Bind{
	DestinationPortal: "p", PreparedStatement: "s",
	ParameterFormatCodes: []int16{1}, Parameters: [][]byte{nil, {}, {1, 2}}, ResultFormatCodes: []int16{0, 1},
}

// FuzzDecodeBind requires that whatever decodeBind accepts, pgproto3 decodes to the same fields.
func FuzzDecodeBind(f *testing.F) {
	f.Add(encodeMessages(f, sampleBind)[headerBytes:])
	f.Fuzz(func(t *testing.T, body []byte) {
		var binding session.Binding
		if decodeBind(body, &binding) != nil {
			return
		}
		var expected pgproto3.Bind
		require.NoError(t, expected.Decode(body))
		require.Equal(t, expected.PreparedStatement, string(binding.StatementName))
		require.Len(t, binding.ResultFormats, len(expected.ResultFormatCodes))
		require.Len(t, binding.Parameters, len(expected.Parameters))
		for i, parameter := range expected.Parameters {
			require.Equal(t, parameter, binding.Parameters[i])
		}
	})
}

// FuzzReadMessages requires that no byte stream panics a decoder or leaks a reservation.
func FuzzReadMessages(f *testing.F) {
	f.Add(encodeMessages(f, &pgproto3.Parse{Query: "SELECT $1", ParameterOIDs: []uint32{20}}, sampleBind, &pgproto3.Describe{ObjectType: 'P'}))
	f.Add(encodeMessages(f, &pgproto3.CopyData{Data: make([]byte, 2*inputBufferBytes)}, &pgproto3.Sync{}, &pgproto3.CopyFail{Message: "no"}))
	f.Fuzz(func(t *testing.T, data []byte) {
		pool := exec.NewMemoryPool(1 << 20)
		newInput := func() *input {
			return &input{reader: bufio.NewReaderSize(bytes.NewReader(data), inputBufferBytes), pool: pool}
		}
		in := newInput()
		for _, err := in.readHeader(); err == nil; _, err = in.readHeader() {
			if body, err := in.readBody(1 << 16); err == nil {
				_, _, _, _ = decodeParse(body)
				_, _, _ = decodeTarget(body)
			}
		}
		copied, _ := io.ReadAll(&copyReader{input: newInput()})
		require.LessOrEqual(t, len(copied), len(data))
		require.Zero(t, pool.GetReservedBytes())
	})
}

func TestParseStartupSettings(t *testing.T) {
	settings, err := parseStartupSettings(map[string]string{
		"user": "ordex", "TimeZone": "UTC", "options": `-c timezone=Japan -c Statement_Timeout=5s --application-name=a\ b -cx.y=\\`,
	})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"timezone": "UTC", "statement_timeout": "5s", "application_name": "a b", "x.y": `\`}, settings)
	_, err = parseStartupSettings(map[string]string{"options": "-E"})
	require.Error(t, err)
}

func TestPageDoesNotAllocate(t *testing.T) {
	body := encodeMessages(t, sampleBind)[headerBytes:]
	var binding session.Binding
	c := connection{output: output{writer: io.Discard, reservedBytes: freeOutputBytes}, environment: &types.Environment{}}
	out := &c.output
	out.acquireBlock()
	row := []types.Datum{types.NewInt(1), types.Null, types.NewText("text")}
	c.encoders = []columnEncoder{newColumnEncoder(types.Int8, types.TextFormat), {}, newColumnEncoder(types.Text, types.BinaryFormat)}
	require.Zero(t, testing.AllocsPerRun(100, func() {
		if decodeBind(body, &binding) == nil {
			_, _ = c.SendRow(row, false) // The decoded message below shows an error.
			out.writeCommandComplete("SELECT", 1)
		}
	}))
	message, err := pgproto3.NewFrontend(bytes.NewReader(out.buffer), nil).Receive()
	require.NoError(t, err)
	require.Equal(t, &pgproto3.DataRow{Values: [][]byte{[]byte("1"), nil, []byte("text")}}, message)
}
