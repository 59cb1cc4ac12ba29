package bulk

import (
	"context"
	"errors"
	"io"
	"os"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// serveRuns sends a run file to the store that builds its partition. That store checks the frames and counts.
func (s *Service) serveRuns(_ context.Context, stream *transport.Stream) error {
	encoded, err := stream.Receive()
	request := &bulkpb.ReadRunsRequest{}
	if err := errors.Join(err, proto.Unmarshal(encoded, request)); err != nil {
		return err
	}
	file, err := os.Open(s.getJobRuns(request.JobId).getPartition(request.PartitionNumber).runs.path)
	if err != nil {
		return err
	}
	defer file.Close()
	for chunk := make([]byte, readBufferBytes); err == nil; s.Pause() {
		var byteCount int
		byteCount, err = file.Read(chunk)
		if errors.Is(err, io.EOF) {
			return nil
		}
		err = errors.Join(err, stream.Send(chunk[:byteCount]))
	}
	return err
}

func (s *Service) visitRemoteFrames(ctx context.Context, build *bulkpb.BuildRequest, visit func(frame) error) error {
	stream, err := s.Node.OpenStream(ctx, build.RunStoreAddress, bulkpb.MethodReadRuns)
	if err != nil {
		return err
	}
	defer stream.Close()
	request, err := proto.Marshal(&bulkpb.ReadRunsRequest{JobId: build.JobId, PartitionNumber: build.PartitionNumber})
	if err := errors.Join(err, stream.Send(request)); err != nil {
		return err
	}
	return readFrames(&streamReader{stream: stream}, visit)
}

type streamReader struct {
	stream *transport.Stream
	unread []byte
}

func (r *streamReader) Read(buffer []byte) (byteCount int, err error) {
	if len(r.unread) == 0 {
		r.unread, err = r.stream.Receive()
	}
	byteCount = copy(buffer, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, err
}
