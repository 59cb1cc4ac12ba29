package pgwire

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/typestest"
)

func TestRowsHaveTheOutputOfTheirTypes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := connection{output: output{reservedBytes: freeOutputBytes}, environment: &types.Environment{}}
		var row []types.Datum
		var message pgproto3.DataRow
		for _, columnType := range typestest.ColumnTypes {
			for _, format := range []types.Format{types.TextFormat, types.BinaryFormat} {
				value := typestest.DrawNullable(t, columnType)
				var encoded []byte
				if !value.IsNull() {
					encoded = types.GetOutputFunc(columnType, format)([]byte{}, value, c.environment)
				}
				row, message.Values = append(row, value), append(message.Values, encoded)
				c.encoders = append(c.encoders, newColumnEncoder(columnType, format))
			}
		}
		// The buffer may have to grow at any column.
		c.output.acquireBlock()
		offset := len(outputBlock{}) - rapid.IntRange(0, 2000).Draw(t, "freeBytes")
		c.output.buffer = c.output.buffer[:offset]
		_, err := c.SendRow(row, true)
		require.NoError(t, err)
		expected, err := message.Encode(nil)
		require.NoError(t, err)
		require.Equal(t, expected, c.output.buffer[offset:])
	})
}
