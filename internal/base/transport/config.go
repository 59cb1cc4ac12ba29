package transport

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/spf13/pflag"

	"ordex.invalid/ordex.git/internal/base/version"
)

const defaultPeerTimeout = 3 * time.Second

// Network replaces TCP in a simulation. The writes of its connections must not block.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// Config holds the network settings that every role shares. The zero value is a plaintext node
// that only dials.
type Config struct {
	// ListenAddress is the HOST:PORT that Node.Listen binds.
	ListenAddress string
	// AdvertiseAddress is the HOST:PORT that other nodes dial. It defaults to the bound address.
	AdvertiseAddress string
	// MetaAddresses lists the meta members.
	MetaAddresses []string
	// Zone names the failure domain of the process.
	Zone string
	// CertsDirectory enables mutual TLS with the files that certs.Generate writes.
	CertsDirectory string
	// Insecure permits listening beyond loopback without TLS.
	Insecure bool
	// ProxyAddress is a SOCKS5 proxy for outgoing connections.
	ProxyAddress string
	// PeerTimeout is how long a peer may stay silent before its connection is closed.
	PeerTimeout time.Duration
	// BufferBytes, unless 0, bounds the wide frames that the accepted connections of each class are receiving. Half of it bounds their
	// other large frames, and the replies that their peers have not read. One frame may exceed each bound.
	BufferBytes int64
	// Versions defaults to version.Supported. Tests of upgrades set it.
	Versions version.Range
	// Network is nil outside simulations.
	Network Network
}

// RegisterFlags registers the flags of a server. The current field values are the defaults.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.ListenAddress, "listen", c.ListenAddress, "HOST:PORT to listen on")
	flags.StringVar(&c.AdvertiseAddress, "advertise", c.AdvertiseAddress, "HOST:PORT that other nodes dial (default: the --listen address)")
	flags.StringVar(&c.Zone, "zone", c.Zone, "name of the failure domain of this process")
	flags.BoolVar(&c.Insecure, "insecure", c.Insecure, "allow listening beyond loopback without TLS")
	flags.DurationVar(&c.PeerTimeout, "peer-timeout", c.getPeerTimeout(), "close the connection to a node that is silent for this long")
	c.RegisterClientFlags(flags)
}

// RegisterClientFlags registers the flags of a command that only dials.
func (c *Config) RegisterClientFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&c.MetaAddresses, "meta", c.MetaAddresses, "comma-separated HOST:PORT of every meta member")
	flags.StringVar(&c.CertsDirectory, "certs-dir", c.CertsDirectory, "directory written by 'ordex certs'; enables TLS")
	flags.StringVar(&c.ProxyAddress, "proxy", c.ProxyAddress, "HOST:PORT of a SOCKS5 proxy for outgoing node connections")
}

func (c *Config) getPeerTimeout() time.Duration {
	if c.PeerTimeout <= 0 {
		return defaultPeerTimeout
	}
	return c.PeerTimeout
}

// CheckListenAddress returns an error if address reaches beyond loopback and neither TLS nor
// Insecure is configured. Every listener of a process must pass this check.
func (c *Config) CheckListenAddress(address string) error {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return fmt.Errorf("invalid listen address %q: %w", address, err)
	}
	if resolved.IP.IsLoopback() || c.CertsDirectory != "" || c.Insecure {
		return nil
	}
	return fmt.Errorf("refusing to listen on non-loopback address %q without TLS: set --certs-dir (see 'ordex certs') or --insecure", address)
}
