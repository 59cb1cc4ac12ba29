package cluster

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReservationsExcludeEachOther(t *testing.T) {
	var first, second Ports
	defer second.Release()
	address, err := first.ReserveFreeAddress()
	require.NoError(t, err)
	require.ErrorContains(t, second.ReserveAddress(address), "reserved by another process")

	listener, err := net.Listen("tcp", address)
	require.NoError(t, err, "a reservation leaves the TCP port free")
	defer listener.Close()
	first.Release()
	require.Error(t, second.ReserveAddress(address))
}

func TestLayoutIsKeptAcrossRuns(t *testing.T) {
	options := Options{DataDirectory: t.TempDir(), StoreCount: 4}
	load := func(options Options) (layout, error) {
		var ports Ports
		defer ports.Release()
		return loadLayout(options, &ports)
	}
	original, err := load(options)
	require.NoError(t, err)
	require.Len(t, original.Endpoints[RoleMeta], 5)

	// A store whose port was taken gets another one, and added stores do not count as initial.
	listener, err := net.Listen("tcp", original.Endpoints[RoleStore][0].Address)
	require.NoError(t, err)
	defer listener.Close()
	options.StoreCount = 6
	reopened, err := load(options)
	require.NoError(t, err)
	require.Equal(t, 4, reopened.InitialStoreCount)
	require.NotEqual(t, original.Endpoints[RoleStore][0].Address, reopened.Endpoints[RoleStore][0].Address)
	for index, member := range original.Endpoints[RoleMeta] {
		require.Equal(t, member.Address, reopened.Endpoints[RoleMeta][index].Address)
	}

	options.StoreCount = 3
	_, err = load(options)
	require.ErrorContains(t, err, "holds 6 store processes")

	require.NoError(t, os.WriteFile(filepath.Join(options.DataDirectory, layoutFileName), []byte(`{"version": 9}`), 0o600))
	_, err = load(options)
	require.ErrorContains(t, err, "format version 9")
}

func TestOnlyAnUnrequestedExitIsACrash(t *testing.T) {
	process := &Process{ProcessInfo: ProcessInfo{Name: "test", LogPath: filepath.Join(t.TempDir(), "log"), Command: []string{"sleep", "600"}}}
	require.NoError(t, process.Start())
	process.Pause()
	require.NoError(t, process.WaitUntilPaused(t.Context()))
	process.Terminate()
	require.NoError(t, process.GetCrashError())

	process.Command = []string{"sh", "-c", "echo the cause; exit 1"}
	require.NoError(t, process.Start())
	<-process.Exited()
	require.ErrorContains(t, process.GetCrashError(), "the cause")
}

func TestStopEscalatesToSIGKILL(t *testing.T) {
	child, err := StartChild(exec.Command("sleep", "600"), syscall.SIGKILL)
	require.NoError(t, err)
	child.Stop(syscall.SIGWINCH, time.Millisecond) // ignored by default
	require.False(t, child.IsRunning())
}
