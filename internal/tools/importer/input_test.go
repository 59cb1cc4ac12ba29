package importer

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestPartsHaveOnlyTheBytesThatWereScanned(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t}
	content := strings.Repeat(strings.Repeat("x", 98)+"\n", 3*minPartBytes/100)
	path := f.writeFile("rows.txt", content)
	input, err := ScanFiles(t.Context(), Options{}, []string{path})
	require.NoError(t, err)
	require.Len(t, input.Parts, 3)
	readParts := func() (string, error) {
		var text strings.Builder
		for _, part := range input.Parts {
			source, err := part.Open(t.Context())
			if err == nil {
				_, err = io.Copy(&text, source)
				err = errors.Join(err, source.Close())
			}
			if err != nil {
				return text.String(), err
			}
		}
		return text.String(), nil
	}
	for _, offset := range []int{0, int(input.Parts[0].SizeBytes), 2*minPartBytes - blockBytes, len(content) - 2} {
		require.NoError(t, os.WriteFile(path, []byte(content[:offset]+"y"+content[offset+1:]), 0o600))
		text, err := readParts()
		require.ErrorContains(t, err, "changed during the import", "offset %d", offset)
		require.False(t, strings.Contains(text, "y"))
	}
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	text, err := readParts()
	require.NoError(t, err)
	require.True(t, text == content)
}

func TestScanInSingleByteEncoding(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t}
	f.setCopyOptions("format", "csv", "header", "true", "encoding", "WIN1252")
	input, err := f.scanContents("id,gr\xf6\xdfe\n1,gro\xdf\n")
	require.NoError(t, err)
	require.EqualValues(t, 1, input.RowCount)
	f.options.CopyOptions = append(f.options.CopyOptions, copyformat.Option{Name: "null", Value: "\xa7", HasValue: true})
	_, err = f.scanContents("id\n1\n")
	require.ErrorContains(t, err, "not valid UTF-8")
}

func TestImportReadsAllPartsWithTheSameSettings(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	for _, test := range []struct{ name, columns, setting, expected string }{
		{"zone", "value timestamptz", "timezone", "2024-01-15 12:00:00+00"},
		{"custom", "unused text, value text DEFAULT current_setting('app.region')", "app.region", "UTC"},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t, c, "CREATE TABLE @ ("+test.columns+")")
			f.options.ConnectionCount, f.options.Columns = 1, strings.Fields(test.columns)[:1]
			input, err := f.scanContents("2024-01-15 12:00\n", "2024-01-15 12:00\n")
			require.NoError(t, err)
			setValue := func(value string) { f.MustRun(fmt.Sprintf("ALTER DATABASE ordex SET %s = '%s'", test.setting, value)) }
			setValue("UTC")
			attemptCount := 0
			interceptPart(input, 1, func() error {
				if attemptCount++; attemptCount == 1 {
					setValue("Asia/Tokyo")
					return errConnection
				}
				return nil
			})
			// The first run meets the new value when it reconnects, and the second when it joins.
			for range 2 {
				_, err = Run(t.Context(), f.options, input)
				require.ErrorContains(t, err, `"UTC", but this connection has "Asia/Tokyo"`)
			}
			setValue("UTC")
			_, err = Run(t.Context(), f.options, input)
			require.NoError(t, err)
			f.expect("SELECT value::text, count(*) FROM @ GROUP BY 1", test.expected+"|2")
		})
	}
}
