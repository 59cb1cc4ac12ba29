package disk

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// ReadTableLayout returns the positions of the blocks in the content of a delta table, so that a fault test can damage each kind.
func ReadTableLayout(content []byte) (*sstable.Layout, error) {
	options := &pebble.Options{Comparer: comparer}
	options.EnsureDefaults()
	reader, err := sstable.NewMemReader(content, options.MakeReaderOptions())
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return reader.Layout()
}
