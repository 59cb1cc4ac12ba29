package datetime_test

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types/datetime"
)

func TestZonesIgnoreHostAndLetterCase(t *testing.T) {
	archive, err := zip.OpenReader("zoneinfo.zip")
	require.NoError(t, err)
	defer archive.Close()
	tokyoRules, err := fs.ReadFile(archive, "Asia/Tokyo")
	require.NoError(t, err)
	hostDirectory := t.TempDir()
	t.Setenv("ZONEINFO", hostDirectory)
	for _, name := range []string{"Iceland", "localtime"} {
		require.NoError(t, os.WriteFile(filepath.Join(hostDirectory, name), tokyoRules, 0o600))
	}

	for name, expectedHours := range map[string]int{"Iceland": 0, "localtime": 9, "posixrules": -5, "right/Europe/Berlin": 1, "posix/Europe/Berlin": 1} {
		location, err := datetime.LoadSettingZone(name)
		require.NoError(t, err)
		_, offset := time.Date(2024, time.January, 1, 0, 0, 0, 0, location).Zone()
		require.Equal(t, expectedHours*3600, offset, name)
	}
	require.Equal(t, "Asia/Tokyo", datetime.FindHostZoneEquivalent())
	for _, file := range archive.File {
		location, err := datetime.LoadSettingZone(strings.ToLower(file.Name))
		require.NoError(t, err)
		require.Equal(t, file.Name, location.String())
	}
}
