package importer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

type queuedPart struct {
	Part
	shardIndex, index int
}

// partQueue holds the parts that this client has to send.
type partQueue struct {
	mutex sync.Mutex
	parts []queuedPart
	// claimsMore is set while the job may have unclaimed parts.
	claimsMore bool
}

func (q *partQueue) add(part queuedPart) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.parts = append(q.parts, part)
}

func (q *partQueue) isEmpty() bool { return len(q.parts) == 0 && !q.claimsMore }

func (i *importer) takePart(ctx context.Context, sender *session, queue *partQueue) (part queuedPart, found bool, err error) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.isEmpty() {
		return part, false, nil
	}
	if len(queue.parts) > 0 {
		part, queue.parts = queue.parts[0], queue.parts[1:]
		return part, true, nil
	}
	row, err := sender.call(ctx, "ordex_claim_import_part(%d)", i.jobID)
	if err != nil {
		return part, false, err
	}
	number, err := strconv.Atoi(row[0])
	shardIndex, index := number%i.ShardCount, number/i.ShardCount
	if index >= len(i.input.Parts) {
		queue.claimsMore = false
		return part, false, nil
	}
	return queuedPart{i.input.GetShard(shardIndex).Parts[index], shardIndex, index}, err == nil, err
}

func (i *importer) sendParts(ctx context.Context, queue *partQueue) error {
	if i.StartSending != nil {
		select {
		case <-i.StartSending:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	var totalBytes int64
	for _, part := range queue.parts {
		totalBytes += part.SizeBytes
	}
	var sentBytes atomic.Int64
	onRead := func(byteCount int) { i.reportProgress(PhaseSending, sentBytes.Add(int64(byteCount)), totalBytes) }
	// One gateway's failure must not discard the parts in progress on the others.
	transientErrors := make([]error, i.GetConnectionCount())
	group, ctx := errgroup.WithContext(ctx)
	i.firstDSNIndex++
	for worker := range transientErrors {
		group.Go(func() error {
			sender := &session{dsns: i.DSNs, dsnIndex: i.firstDSNIndex + i.ShardIndex + worker}
			defer sender.close()
			err := i.drainQueue(ctx, sender, queue, onRead)
			if isTransient(err) {
				transientErrors[worker], err = err, nil
			}
			return err
		})
	}
	groupErr := group.Wait()
	if err := cmp.Or(groupErr, cmp.Or(transientErrors...)); err != nil {
		return err
	}
	i.reportSent()
	return nil
}

func (i *importer) drainQueue(ctx context.Context, sender *session, queue *partQueue, onRead func(byteCount int)) error {
	for {
		part, found, err := i.takePart(ctx, sender, queue)
		if !found {
			return err
		}
		if err := i.sendPart(ctx, sender, part, onRead); err != nil {
			queue.add(part)
			return err
		}
	}
}

func (i *importer) sendPart(ctx context.Context, sender *session, part queuedPart, onRead func(byteCount int)) error {
	file, err := part.Open(ctx)
	if err != nil {
		return err
	}
	defer file.Close()
	source := &observedReader{source: file, onRead: onRead}
	rowCount, err := sender.copyFrom(ctx, source,
		i.formatCopy(part.layout, part.shardIndex, "import_part %d, import_file %s, import_line_offset %d", part.index, sqlclient.QuoteText(part.FileName), part.LineOffset))
	i.sentRowCount.Add(rowCount)
	return cmp.Or(source.stopReading(), err)
}

// observedReader reports each read, and keeps the error that the driver would only send to the server.
type observedReader struct {
	source io.Reader
	onRead func(byteCount int)

	mutex     sync.Mutex
	isStopped bool
	err       error
}

// stopReading ends the use of source and returns its error. After a lost connection, CopyFrom
// returns without waiting for the goroutine that reads.
func (r *observedReader) stopReading() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStopped = true
	return r.err
}

func (r *observedReader) Read(buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped {
		return 0, io.ErrClosedPipe
	}
	byteCount, err := r.source.Read(buffer)
	r.onRead(byteCount)
	if !errors.Is(err, io.EOF) {
		r.err = err
	}
	return byteCount, err
}
