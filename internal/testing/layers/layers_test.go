// Package layers checks the direction of imports between the top-level directories of internal/.
package layers

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	internalDirectory = "../.."
	importPrefix      = "ordex.invalid/ordex.git/internal/"
)

// A layer may import only layers of a lower rank, so the three roles cannot import each other.
var layerRanks = map[string]int{
	"base": 1, "data": 2, "api": 3, "replication": 4,
	"meta": 5, "store": 5, "gateway": 5,
	"tools": 6, "testing": 7,
}

func getLayer(path string) string {
	layer, _, _ := strings.Cut(path, "/")
	return layer
}

// Test files are exempt, because they start whole clusters.
func TestImportsPointToLowerLayers(t *testing.T) {
	importCount := 0
	err := fs.WalkDir(os.DirFS(internalDirectory), ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		layer := getLayer(path)
		require.Contains(t, layerRanks, layer, "%s is in no layer", path)
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(internalDirectory, path), nil, parser.ImportsOnly)
		require.NoError(t, err)
		for _, spec := range file.Imports {
			imported, isInternal := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), importPrefix)
			if isInternal && getLayer(imported) != layer {
				importCount++
				assert.Less(t, layerRanks[getLayer(imported)], layerRanks[layer], "%s imports %s", path, imported)
			}
		}
		return nil
	})
	require.NoError(t, err)
	require.Positive(t, importCount, "no import starts with %s", importPrefix)
}
