package chaos

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"ordex.invalid/ordex.git/internal/testing/chaos/history"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// flipBit damages a segment file of the faulty disk, under the running store, which must repair it.
func (t *testbed) flipBit(random *rand.Rand) (fault, error) {
	fileChoice, offsetChoice := random.IntN(1<<30), random.Int64()
	paths, err := filepath.Glob(filepath.Join(t.faultyDisk.DataDirectory, "data/segments/*.seg"))
	if len(paths) == 0 {
		return fault{detail: "no file"}, err
	}
	path := paths[fileChoice%len(paths)]
	info, err := os.Stat(path)
	if err != nil || info.Size() == 0 {
		return fault{detail: "no file"}, nil
	}
	t.hasFlippedBit = true
	offset := offsetChoice % info.Size()
	if err := cluster.FlipBit(path, offset); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fault{}, err
	}
	return fault{detail: fmt.Sprintf("byte %d of %d in %s", offset, info.Size(), path)}, nil
}

// checkDamageReports finds a file that a store has lost by itself. A repair would otherwise hide that.
func (t *testbed) checkDamageReports() error {
	for _, store := range t.cluster.Stores {
		if store == t.faultyDisk && (t.isDiskCorrupt || t.hasFlippedBit) {
			continue
		}
		log, err := os.ReadFile(store.LogPath)
		if err != nil {
			return err
		}
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, `msg="a segment file is damaged"`) {
				return history.Violation{Promise: history.Durability, Description: fmt.Sprintf("%s, whose disk had no fault, logged: %s", store.Name, line)}
			}
		}
	}
	return nil
}
