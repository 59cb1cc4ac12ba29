package bulk

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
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

// copyRemoteRuns returns an unlinked file in directory with the runs of another store, so that no worker waits for that store.
func (s *Service) copyRemoteRuns(ctx context.Context, build *bulkpb.BuildRequest, directory string) (*os.File, error) {
	if err := cmp.Or(s.CheckSpace(job.PartitionBytes), os.MkdirAll(directory, 0o700)); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, "copy-*.tmp")
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(os.Remove(file.Name()), s.receiveRuns(ctx, build, file)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (s *Service) receiveRuns(ctx context.Context, build *bulkpb.BuildRequest, output io.Writer) error {
	stream, err := s.Node.OpenStream(ctx, build.RunStoreAddress, bulkpb.MethodReadRuns)
	if err != nil {
		return err
	}
	defer stream.Close()
	request, err := proto.Marshal(&bulkpb.ReadRunsRequest{JobId: build.JobId, PartitionNumber: build.PartitionNumber})
	for err = errors.Join(err, stream.Send(request)); err == nil; s.Pause() {
		var chunk []byte
		chunk, err = stream.Receive()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			_, err = output.Write(chunk)
		}
	}
	return err
}
