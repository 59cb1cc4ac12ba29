package kv

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/transport"
)

const (
	helloBytes       = 16
	frameHeaderBytes = 6
)

// fault is what a faultProxy does with one frame from the client. The zero value forwards it.
type fault struct {
	// delay also lets later frames overtake this one.
	delay time.Duration
	// refusal, unless Complete, answers every item of a read request with this code.
	refusal readwire.Code
	// isDropped discards the frame, and isBroken closes the connection after it.
	isDropped, isBroken bool
}

type faultChooser func(address string, method transport.Method) fault

// faultProxy is a SOCKS5 proxy for one client, which injects faults into single frames.
type faultProxy struct {
	listener net.Listener
	chooser  atomic.Pointer[faultChooser]
}

func startFaultProxy(t *testing.T) *faultProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	p := &faultProxy{listener: listener}
	p.heal()
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go p.serve(connection)
		}
	}()
	return p
}

func (p *faultProxy) inject(chooser faultChooser) { p.chooser.Store(&chooser) }

func (p *faultProxy) injectIntoReads(choose func(address string) fault) {
	p.inject(func(address string, method transport.Method) fault {
		if method != readwire.MethodRequest {
			return fault{}
		}
		return choose(address)
	})
}

func (p *faultProxy) heal() { p.inject(func(string, transport.Method) fault { return fault{} }) }

func readExactly(reader io.Reader, byteCount int) []byte {
	data := make([]byte, byteCount)
	if _, err := io.ReadFull(reader, data); err != nil {
		return nil
	}
	return data
}

func readFrame(reader io.Reader) []byte {
	if header := readExactly(reader, frameHeaderBytes); header != nil {
		if body := readExactly(reader, int(binary.LittleEndian.Uint32(header))); body != nil {
			return append(header, body...)
		}
	}
	return nil
}

func (p *faultProxy) serve(client net.Conn) {
	defer client.Close()
	readExactly(client, 3)
	_, _ = client.Write([]byte{5, 0})
	target := readExactly(client, 10)
	if target == nil {
		return
	}
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte(target[4:8])), binary.BigEndian.Uint16(target[8:])).String()
	server, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer server.Close()
	_, _ = client.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
	_, _ = server.Write(readExactly(client, helloBytes))
	var directions sync.WaitGroup
	defer directions.Wait()
	directions.Go(func() {
		defer client.Close()
		for frame := readExactly(server, helloBytes); frame != nil; frame = readFrame(server) {
			_, _ = client.Write(frame)
		}
	})
	defer server.Close()
	for frame := readFrame(client); frame != nil; frame = readFrame(client) {
		switch chosen := (*p.chooser.Load())(address, transport.Method(frame[5])); {
		case chosen.isDropped:
		case chosen.refusal != readwire.Complete:
			_, _ = client.Write(buildRefusal(frame[frameHeaderBytes:], chosen.refusal))
		case chosen.delay > 0:
			time.AfterFunc(chosen.delay, func() { _, _ = server.Write(frame) })
		case chosen.isBroken:
			client.Close()
			fallthrough
		default:
			_, _ = server.Write(frame)
		}
	}
}

func buildRefusal(request []byte, code readwire.Code) []byte {
	var reader readwire.RequestReader
	var header readwire.Header
	_ = reader.Reset(request, &header)
	frame := readwire.AppendReplyHeader([]byte{0, 0, 0, 0, 0, byte(readwire.MethodReply)}, header.ID)
	for reader.Next(&readwire.Item{}) {
		frame = readwire.AppendResult(frame, &readwire.Result{Code: code})
	}
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeaderBytes))
	return frame
}
