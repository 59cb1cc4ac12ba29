package kvtest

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
	callIDBytes      = 8
	replyFrameKind   = 2
)

// Fault is what a FaultProxy does with one frame from the client. The zero value forwards it.
type Fault struct {
	// Delay also lets later frames overtake this one.
	Delay time.Duration
	// Refusal, unless Complete, answers every item of a read request with this code.
	Refusal readwire.Code
	// Reply, unless nil, answers a call in place of the server.
	Reply []byte
	// IsDropped discards the frame, and IsBroken closes the connection after it.
	IsDropped, IsBroken bool
}

type faultChooser func(address string, method transport.Method) Fault

// FaultProxy is a SOCKS5 proxy for one client, which injects faults into single frames.
type FaultProxy struct {
	listener net.Listener
	chooser  atomic.Pointer[faultChooser]
}

func StartFaultProxy(t *testing.T) *FaultProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	p := &FaultProxy{listener: listener}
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

func (p *FaultProxy) Inject(chooser faultChooser) { p.chooser.Store(&chooser) }

func (p *FaultProxy) InjectIntoReads(choose func(address string) Fault) {
	p.Inject(func(address string, method transport.Method) Fault {
		if method != readwire.MethodRequest {
			return Fault{}
		}
		return choose(address)
	})
}

func (p *FaultProxy) heal() { p.Inject(func(string, transport.Method) Fault { return Fault{} }) }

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

func (p *FaultProxy) serve(client net.Conn) {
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
		case chosen.IsDropped:
		case chosen.Refusal != readwire.Complete:
			_, _ = client.Write(buildRefusal(frame[frameHeaderBytes:], chosen.Refusal))
		case chosen.Reply != nil:
			_, _ = client.Write(buildReply(frame[frameHeaderBytes:], chosen.Reply))
		case chosen.Delay > 0:
			time.AfterFunc(chosen.Delay, func() { _, _ = server.Write(frame) })
		case chosen.IsBroken:
			client.Close()
			fallthrough
		default:
			_, _ = server.Write(frame)
		}
	}
}

func buildReply(call, payload []byte) []byte {
	frame := append(binary.LittleEndian.AppendUint32(nil, uint32(callIDBytes+len(payload))), replyFrameKind, 0)
	return append(append(frame, call[:callIDBytes]...), payload...)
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
