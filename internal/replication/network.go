package replication

import (
	"context"
	"errors"
	"io"
	"time"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
)

const (
	methodRaft transport.Method = iota + 10
	methodHeartbeats
	methodHeartbeatAcks
	methodJoin
	methodAdmission
	methodPing
	methodPingAnswer
	methodControl
	methodSnapshot
	// methodStepDown has the payload of methodHeartbeats.
	methodStepDown
)

// snapshotIdleTimeout frees a replica whose snapshot sender has stalled.
const snapshotIdleTimeout = 10 * time.Second

// link sends one-way messages, which may be lost.
type link interface {
	Append(method transport.Method, parts ...[]byte) error
	Flush()
	GetBufferedBytes() int
}

// network connects Hosts and Coordinators.
type network interface {
	// serve directs incoming traffic to host.
	serve(host *Host)
	// setClusterID makes the process refuse nodes of other clusters.
	setClusterID(clusterID transport.ClusterID)
	getClusterVersion() version.Cluster
	suggestRelay(address, relayAddress string)
	getLink(address string, class transport.Class) link
	callControl(ctx context.Context, address string, request *replicationpb.ControlRequest) (*replicationpb.ReplicaState, error)
	// sendSnapshot returns the result of the remote Host's receiveSnapshot.
	sendSnapshot(ctx context.Context, address string, write func(io.Writer) error) error
}

type transportNetwork struct{ node *transport.Node }

func (n transportNetwork) serve(host *Host) {
	for _, method := range []transport.Method{methodRaft, methodHeartbeats, methodHeartbeatAcks, methodJoin, methodAdmission, methodPing, methodPingAnswer, methodStepDown} {
		n.node.HandleMessages(method, func(conn *transport.Conn) transport.MessageHandler {
			return &receiver{host: host, method: method, source: conn}
		})
	}
	transport.HandleProto(n.node, methodControl, host.handleControl)
	n.node.HandleStream(methodSnapshot, func(_ context.Context, stream *transport.Stream) error {
		defer context.AfterFunc(host.ctx, stream.Close)()
		return host.receiveSnapshot(&streamReader{stream: stream})
	})
}

func (n transportNetwork) setClusterID(clusterID transport.ClusterID) { n.node.SetClusterID(clusterID) }

func (n transportNetwork) getClusterVersion() version.Cluster { return n.node.GetClusterVersion() }

func (n transportNetwork) suggestRelay(address, relayAddress string) {
	n.node.SuggestRelay(address, relayAddress)
}

func (n transportNetwork) getLink(address string, class transport.Class) link {
	return n.node.GetPeer(address, class)
}

func (n transportNetwork) callControl(ctx context.Context, address string, request *replicationpb.ControlRequest) (*replicationpb.ReplicaState, error) {
	state := &replicationpb.ReplicaState{}
	if err := n.node.GetPeer(address, transport.ClassControl).CallProto(ctx, methodControl, request, state); err != nil {
		return nil, err
	}
	return state, nil
}

func (n transportNetwork) sendSnapshot(ctx context.Context, address string, write func(io.Writer) error) error {
	stream, err := n.node.OpenStream(ctx, address, methodSnapshot)
	if err != nil {
		return err
	}
	defer stream.Close()
	if err := write(streamWriter{stream}); err != nil {
		return err
	}
	if err := stream.CloseSend(); err != nil {
		return err
	}
	for err == nil {
		_, err = stream.Receive()
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

type streamWriter struct{ stream *transport.Stream }

func (w streamWriter) Write(chunk []byte) (int, error) {
	if err := w.stream.Send(chunk); err != nil {
		return 0, err
	}
	return len(chunk), nil
}

type streamReader struct {
	stream *transport.Stream
	chunk  []byte
	err    error
}

func (r *streamReader) Read(buffer []byte) (int, error) {
	for len(r.chunk) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		timer := time.AfterFunc(snapshotIdleTimeout, r.stream.Close)
		r.chunk, r.err = r.stream.Receive()
		timer.Stop()
	}
	copied := copy(buffer, r.chunk)
	r.chunk = r.chunk[copied:]
	return copied, nil
}
