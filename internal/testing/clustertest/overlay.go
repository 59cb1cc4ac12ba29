package clustertest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Overlay passes edited source files to the compiler, so that no product code knows of a planted bug.
type Overlay struct {
	t                          testing.TB
	moduleDirectory, directory string
	patchedPaths               map[string]string
}

// NewOverlay returns an overlay without edits. Its paths are relative to the module.
func NewOverlay(t testing.TB) *Overlay {
	moduleDirectory, err := GetModuleDirectory()
	require.NoError(t, err)
	return &Overlay{t, moduleDirectory, t.TempDir(), map[string]string{}}
}

// WriteFile adds or replaces the file at path.
func (o *Overlay) WriteFile(path, source string) {
	path = filepath.Join(o.moduleDirectory, path)
	o.patchedPaths[path] = cmp.Or(o.patchedPaths[path], filepath.Join(o.directory, fmt.Sprintf("patched-%d.go", len(o.patchedPaths))))
	require.NoError(o.t, os.WriteFile(o.patchedPaths[path], []byte(source), 0o600))
}

// ReplaceText edits the file at path, which must contain oldText once.
func (o *Overlay) ReplaceText(path, oldText, newText string) {
	sourcePath := filepath.Join(o.moduleDirectory, path)
	source, err := os.ReadFile(cmp.Or(o.patchedPaths[sourcePath], sourcePath))
	require.NoError(o.t, err)
	require.Equal(o.t, 1, strings.Count(string(source), oldText), "%s must contain %q once; update the planted bug", path, oldText)
	o.WriteFile(path, strings.Replace(string(source), oldText, newText, 1))
}

// Compile runs the go command with arguments, such as "build", on the package at packagePath. It returns the output's path.
func (o *Overlay) Compile(packagePath string, arguments ...string) string {
	overlayPath, outputPath := filepath.Join(o.directory, "overlay.json"), filepath.Join(o.directory, "output")
	encoded, err := json.Marshal(map[string]map[string]string{"Replace": o.patchedPaths})
	require.NoError(o.t, err)
	require.NoError(o.t, os.WriteFile(overlayPath, encoded, 0o600))
	command := exec.CommandContext(o.t.Context(), "go", append(arguments, "-buildvcs=false", "-overlay", overlayPath, "-o", outputPath, "./"+packagePath)...)
	command.Dir = o.moduleDirectory
	output, err := command.CombinedOutput()
	require.NoError(o.t, err, "update the planted bug: %s", output)
	return outputPath
}
