package importer

import (
	"bytes"
	"compress/gzip"
	"io"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func readDecompressed(stored []byte) (string, error) {
	content, _, err := decompress(io.NopCloser(bytes.NewReader(stored)))
	if err != nil {
		return "", err
	}
	defer content.Close()
	text, err := io.ReadAll(content)
	return string(text), err
}

func TestEveryCutInsideCompressedPartIsAnError(t *testing.T) {
	const rows = "1\n2\n3\n"
	var member bytes.Buffer
	compressor := gzip.NewWriter(&member)
	compressor.Name, compressor.Comment, compressor.Extra = "orders.csv", "first part", []byte("extra")
	_, _ = io.WriteString(compressor, rows)
	require.NoError(t, compressor.Close())
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	frame := encoder.EncodeAll([]byte(rows), nil)
	// pzstd puts the size of each frame into a skippable frame before it.
	skippableFrame := []byte{0x50, 0x2a, 0x4d, 0x18, 4, 0, 0, 0, byte(len(frame)), 0, 0, 0}
	for name, part := range map[string][]byte{"gzip": member.Bytes(), "zstd": frame, "pzstd": append(skippableFrame, frame...)} {
		stored := bytes.Repeat(part, 2)
		text, err := readDecompressed(stored)
		require.NoError(t, err, name)
		require.Equal(t, rows+rows, text, name)
		for length := len(part) + 1; length < len(stored); length++ {
			if _, err := readDecompressed(stored[:length]); name != "pzstd" || length != len(part)+len(skippableFrame) {
				require.Error(t, err, "%s cut after %d of %d bytes", name, length, len(stored))
			}
		}
	}
}
