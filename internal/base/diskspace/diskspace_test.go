package diskspace

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReserveFollowsTheCapacity(t *testing.T) {
	for capacityMiB, reserveMiB := range map[uint64]uint64{200: 30, 2000: 192, 10_000: 500, 1_000_000: 1024} {
		usage := Usage{CapacityBytes: capacityMiB << 20, AvailableBytes: (reserveMiB + 1) << 20}
		assert.True(t, usage.CanFit(1<<20), capacityMiB)
		assert.False(t, usage.CanFit(1<<20+1), capacityMiB)
	}
	assert.True(t, Usage{}.CanFit(1<<40))
}

func TestCapacityExcludesOtherUsersOfTheDisk(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "data"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "data", "file"), make([]byte, 5000), 0o600))
	usage := NewMonitor(directory, 0).Get()
	assert.EqualValues(t, 5000, usage.CapacityBytes-usage.AvailableBytes)
	assert.Equal(t, Usage{CapacityBytes: 8000, AvailableBytes: 3000}, NewMonitor(directory, 8000).Get())
}

func TestSmallVolumeCountsOnlyNearItsReserve(t *testing.T) {
	const limitBytes, logLimitBytes = 100 << 20, 100_000
	monitor, err := NewVolumeMonitor(t.TempDir(), limitBytes, "data", "log")
	require.NoError(t, err)
	assert.Empty(t, monitor.volumes)
	logDirectory := t.TempDir()
	monitor.volumes["log"] = NewMonitor(logDirectory, logLimitBytes)
	assert.Equal(t, Usage{CapacityBytes: limitBytes, AvailableBytes: limitBytes}, monitor.Get())
	require.NoError(t, os.WriteFile(filepath.Join(logDirectory, "file"), make([]byte, logLimitBytes*9/10), 0o600))
	monitor.volumes["log"] = NewMonitor(logDirectory, logLimitBytes)
	assert.True(t, monitor.Get().IsAtReserve())
	assert.False(t, monitor.Get().IsExhausted())
}

func TestWritesAndRemovalsCountBeforeTheNextWalk(t *testing.T) {
	directory := t.TempDir()
	monitor := NewMonitor(directory, 8000)
	fs, path := monitor.WrapFS(vfs.Default), filepath.Join(directory, "table")
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(make([]byte, 5000))
	require.NoError(t, errors.Join(err, file.Close()))
	assert.Equal(t, Usage{CapacityBytes: 8000, AvailableBytes: 3000}, monitor.Get())

	require.NoError(t, errors.Join(fs.Link(path, path+".link"), fs.Remove(path)))
	assert.EqualValues(t, 3000, monitor.Get().AvailableBytes, "the link keeps the space")
	require.NoError(t, fs.Remove(path+".link"))
	assert.EqualValues(t, 8000, monitor.Get().AvailableBytes)
}
