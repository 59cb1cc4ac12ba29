package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
)

// getPortRange returns ports below the kernel's ephemeral range, so that no outgoing connection
// takes the port of a process while it is down.
var getPortRange = sync.OnceValues(func() (firstPort, lastPort int) {
	firstEphemeralPort := 32768
	if content, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		var configuredPort int
		if _, err := fmt.Sscan(string(content), &configuredPort); err == nil && configuredPort >= 4096 {
			firstEphemeralPort = configuredPort
		}
	}
	return firstEphemeralPort / 3, firstEphemeralPort - 1
})

// Ports reserves loopback TCP ports for processes that bind them later, possibly several times.
// The reservation is a UDP socket on the same port number: it excludes every other Ports on the
// machine, leaves the TCP port free, and ends with its owner. The zero value is ready for use.
type Ports struct {
	reservations []net.PacketConn
}

// ReserveAddress reserves the given host:port.
func (p *Ports) ReserveAddress(address string) error {
	reservation, err := net.ListenPacket("udp", address)
	if err != nil {
		return fmt.Errorf("address %s is reserved by another process: %w", address, err)
	}
	if err := probeTCPAddress(address); err != nil {
		_ = reservation.Close()
		return fmt.Errorf("address %s is in use: %w", address, err)
	}
	p.reservations = append(p.reservations, reservation)
	return nil
}

func probeTCPAddress(address string) error {
	// A child that was forked meanwhile would hold the port until its exec.
	forkMutex.Lock()
	defer forkMutex.Unlock()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

// ReserveFreeAddress reserves a free port and returns its host:port.
func (p *Ports) ReserveFreeAddress() (string, error) {
	const attemptCount = 1000
	firstPort, lastPort := getPortRange()
	var err error
	for range attemptCount {
		address := formatLoopbackAddress(firstPort + rand.IntN(lastPort-firstPort+1))
		err = p.ReserveAddress(address)
		if err == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("no free port between %d and %d: %w", firstPort, lastPort, err)
}

// Release ends all reservations.
func (p *Ports) Release() {
	for _, reservation := range p.reservations {
		_ = reservation.Close()
	}
	p.reservations = nil
}

func formatLoopbackAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}
