package chaos

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// tableBlock is a part of a delta table.
type tableBlock struct {
	path string
	block.Handle
}

// listDeltaBlocks returns the blocks of a store's delta tables, by kind. It skips a table that is unfinished, deleted or damaged.
func listDeltaBlocks(store *cluster.Process) map[string][]tableBlock {
	blocks := map[string][]tableBlock{}
	paths, _ := filepath.Glob(filepath.Join(store.DataDirectory, "data/*.sst"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		layout, err := disk.ReadTableLayout(content)
		if err != nil {
			continue
		}
		handles := map[string][]block.Handle{
			"index": append(layout.Index, layout.TopIndex), "range deletion": {layout.RangeDel}, "range key": {layout.RangeKey},
			"value": append(layout.ValueBlock, layout.ValueIndex), "properties": {layout.Properties}, "metaindex": {layout.MetaIndex}, "footer": {layout.Footer},
		}
		for _, data := range layout.Data {
			handles["data"] = append(handles["data"], data.Handle)
		}
		for _, filter := range layout.Filter {
			handles["filter"] = append(handles["filter"], filter.Handle)
		}
		for kind := range handles {
			for _, handle := range handles[kind] {
				if handle.Length > 0 {
					blocks[kind] = append(blocks[kind], tableBlock{path, handle})
				}
			}
		}
	}
	return blocks
}

// damageDelta flips a bit in a delta table of the faulty disk, or truncates or removes the table. Every kind of block is
// equally likely, since nearly all bytes are data. A running store has cached most others, so it is often restarted.
func (t *testbed) damageDelta(random *rand.Rand) (fault, error) {
	kindChoice, blockChoice, offsetChoice, restarts := random.IntN(1<<30), random.IntN(1<<30), random.Uint64(), random.IntN(2) == 0
	damage := drawElement(random, "flip", "flip", "flip", "flip", "truncation", "removal")
	blocks := listDeltaBlocks(t.faultyDisk)
	if len(blocks) == 0 {
		return fault{detail: "no file"}, nil
	}
	kind := slices.Sorted(maps.Keys(blocks))[kindChoice%len(blocks)]
	target := blocks[kind][blockChoice%len(blocks[kind])]
	offset := int64(target.Offset + offsetChoice%target.Length)
	var result fault
	var err error
	if restarts {
		result, _ = killProcesses(t.faultyDisk)
	}
	t.hasFlippedBit = true
	switch damage {
	case "flip":
		err = cluster.FlipBit(target.path, offset)
	case "truncation":
		err = os.Truncate(target.path, offset)
	case "removal":
		err = os.Remove(target.path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	result.detail = fmt.Sprintf("%s at byte %d (%s block) of %s; restart: %t", damage, offset, kind, target.path, restarts)
	return result, err
}
