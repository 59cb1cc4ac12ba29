package rawsocket

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestArrivalTimePrecedesTheRead(t *testing.T) {
	// The kernel stamps local datagrams from the moment that the option is set.
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_DGRAM|syscall.SOCK_NONBLOCK, 0)
	require.NoError(t, err)
	defer syscall.Close(pair[0])
	defer syscall.Close(pair[1])
	sender, receiver, buffer := uintptr(pair[0]), uintptr(pair[1]), make([]byte, 16)
	require.NoError(t, enableArrivalTimes(receiver))

	_, _, err = readWithArrivalTime(receiver, buffer)
	require.ErrorIs(t, err, syscall.EAGAIN)

	beforeWrite := time.Now()
	_, err = Write(sender, []byte("request"))
	require.NoError(t, err)
	afterWrite := time.Now()
	count, arrivedAt, err := readWithArrivalTime(receiver, buffer)
	require.NoError(t, err)
	require.Equal(t, "request", string(buffer[:count]))
	require.WithinRange(t, arrivedAt, beforeWrite, afterWrite)
}
