package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

const (
	// An uncompressed file is divided into about partsPerFile parts, so that several connections can send it.
	partsPerFile = 16
	minPartBytes = 4 << 20
	maxPartBytes = 4 << 30
)

// fileScan is what one pass learns about a file.
type fileScan struct {
	contentHash uint64
	rowCount    int64
	parts       []Part
	layout      *fileLayout
	config      *copyformat.Config
	header      string
	// unknownHeader is nil unless the layout has one.
	unknownHeader *unknownHeader
	// hasAmbiguousNull reports a quoted NULL text near the start of a file that seems to quote every field.
	hasAmbiguousNull bool
}

// ScanFiles reads files once, to sample their rows and to find the bounds of their parts. Seeking would be
// faster, but an offset in a CSV file does not tell whether it is inside a quoted value.
func ScanFiles(ctx context.Context, options Options, names []string) (Input, error) {
	config, err := options.getDefaultLayout().createConfig(options)
	if err != nil {
		return Input{}, sqlclient.ExplainError(err)
	}
	for _, option := range options.CopyOptions {
		if !utf8.ValidString(option.Value) {
			return Input{}, fmt.Errorf("the value %q of the option %s is not valid UTF-8", option.Value, option.Name)
		}
	}
	files := make([]*inputFile, len(names))
	var totalBytes int64
	for index, name := range names {
		files[index], err = openInputFile(ctx, name)
		if err != nil {
			return Input{}, err
		}
		totalBytes += files[index].sizeBytes
	}
	var readBytes atomic.Int64
	onRead := func(byteCount int) {
		options.reportProgress(PhaseSampling, readBytes.Add(int64(byteCount)), totalBytes)
	}
	var sample rowSample
	scans := make([]fileScan, len(files))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(options.GetConnectionCount())
	for index, file := range files {
		group.Go(func() error { return scans[index].read(ctx, file, config, options, &sample, onRead) })
	}
	if err := group.Wait(); err != nil {
		return Input{}, sqlclient.ExplainError(err)
	}
	warnings, err := checkUnknownHeaders(options, files, scans)
	if err != nil {
		return Input{}, err
	}
	largest := slices.MaxFunc(append([]fileScan{{config: config}}, scans...), func(a, b fileScan) int { return cmp.Compare(a.rowCount, b.rowCount) })
	input := Input{GetSample: func() []byte { return sample.format(largest.config) }, sampleLayout: largest.layout, Warnings: warnings}
	fingerprint := sha256.New()
	fmt.Fprintln(fingerprint, options.Columns, options.CopyOptions)
	for index, scan := range scans {
		if scan.rowCount == 0 {
			input.EmptyFileNames = append(input.EmptyFileNames, files[index].name)
		}
		input.RowCount += scan.rowCount
		for _, warning := range scan.listWarnings(options.TargetColumns) {
			input.Warnings = append(input.Warnings, files[index].name+" "+warning)
		}
		for _, part := range scan.parts {
			part.layout = scan.layout
			input.Parts = append(input.Parts, part)
		}
		fmt.Fprintln(fingerprint, scan.contentHash)
	}
	// Another shard may have the rows.
	if input.RowCount == 0 && options.ShardCount <= 1 {
		return Input{}, fmt.Errorf("nothing to import: there are no rows in %s", strings.Join(input.EmptyFileNames, ", "))
	}
	input.Fingerprint = fmt.Sprintf("%x", fingerprint.Sum(nil))
	return input, nil
}

func (s *fileScan) read(ctx context.Context, file *inputFile, config *copyformat.Config, options Options, sample *rowSample, onRead func(int)) error {
	stored, err := file.openBytes(ctx, 0, file.sizeBytes)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { stored.Close() })()
	hash := xxhash.New()
	hashed := &observedReader{source: io.TeeReader(stored, hash), onRead: onRead}
	content, isCompressed, err := decompress(readCloser{hashed, stored.Close})
	if err != nil {
		return fmt.Errorf("%s: %w", file.name, err)
	}
	defer content.Close()
	splitter := copyformat.NewSplitter(content, file.name, config, copyformat.MaxRowBytes)
	if err := s.readHeader(splitter, file.name, options); err != nil {
		return err
	}
	columnCount := cmp.Or(len(s.layout.columns), len(options.TargetColumns))
	const inspectedRowCount = 1000
	quotesAllFields := s.config.QuotesAllFields(s.header)
	partBytes := min(max(file.sizeBytes/partsPerFile, minPartBytes), maxPartBytes)
	var partStart, lineOffset int64
	for {
		row, err := splitter.ReadRow()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return err
		}
		if len(row) > 0 || columnCount == 1 {
			s.rowCount++
			sample.offer(row, s.config)
		}
		if quotesAllFields && s.rowCount <= inspectedRowCount && s.config.HasQuotedNull(row) {
			s.hasAmbiguousNull = true
		}
		if s.unknownHeader != nil && s.rowCount <= inspectedRowCount && len(row) > 0 {
			s.unknownHeader.inspectRow(s.config.SplitHeader(string(row)))
		}
		if end, lineCount := splitter.GetPosition(); end-partStart >= partBytes && end < file.sizeBytes && !isCompressed {
			s.parts = append(s.parts, newPlainPart(file, partStart, end, lineOffset, config.IsBinary()))
			partStart, lineOffset = end, lineCount
		}
	}
	// The last part also has any bytes after the last row.
	if _, err := io.Copy(io.Discard, hashed); err != nil {
		return err
	}
	s.contentHash = hash.Sum64()
	last := newPlainPart(file, partStart, file.sizeBytes, lineOffset, config.IsBinary())
	if isCompressed {
		last.SizeBytes, _ = splitter.GetPosition()
		last.Open = file.openContent
	}
	s.parts = append(s.parts, last)
	return nil
}

func (s *fileScan) readHeader(splitter *copyformat.Splitter, fileName string, options Options) error {
	header, err := splitter.ReadHeader()
	if err != nil {
		return err
	}
	s.header = header
	_, lineCount := splitter.GetPosition()
	lineNumber := lineCount - int64(strings.Count(header, "\n"))
	s.layout, err = resolveLayout(options, header, lineNumber == 1)
	if err == nil {
		s.config, err = s.layout.createConfig(options)
	}
	if err != nil {
		return fmt.Errorf("%s, line %d: %w", fileName, lineNumber, err)
	}
	if s.layout.hasUnknownHeader {
		s.unknownHeader = newUnknownHeader(s.config.SplitHeader(header))
	}
	return nil
}

func newPlainPart(file *inputFile, start, end, lineOffset int64, isBinary bool) Part {
	open := func(ctx context.Context) (io.ReadCloser, error) {
		content, err := file.openBytes(ctx, start, end)
		if err != nil || start == 0 || !isBinary {
			return content, err
		}
		return readCloser{io.MultiReader(strings.NewReader(copyformat.BinaryHeader), content), content.Close}, nil
	}
	return Part{FileName: file.name, LineOffset: lineOffset, SizeBytes: end - start, Open: open}
}
