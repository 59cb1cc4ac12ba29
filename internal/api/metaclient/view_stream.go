package metaclient

import (
	"context"
	"errors"
	"io"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// streamView returns a snapshot reply that source has refused with metapb.ErrViewTooLarge. It calls
// reportProgress after each chunk, and fails once another leader is known.
func (c *Client) streamView(ctx context.Context, source *leader, reportProgress func()) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	go func() {
		for range wait.Tick(ctx, backgroundProbeDelay) {
			if c.leaders.get() != source {
				cancel()
			}
			c.leaders.probe()
		}
	}()
	stream, err := c.node.OpenStream(ctx, source.address, metapb.MethodStreamView)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	var reply []byte
	for {
		chunk, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return reply, nil
		} else if err != nil {
			return nil, err
		}
		reply = append(reply, chunk...)
		reportProgress()
	}
}

// streamView completes an attempt whose reply was metapb.ErrViewTooLarge.
func (b *snapshotBatcher) streamView(attempt uint64, source *leader) {
	reply, err := b.client.streamView(b.client.ctx, source, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.callCount++
	})
	b.mutex.Lock()
	if attempt != b.attempt {
		b.mutex.Unlock()
		return
	}
	b.applyReplyAndUnlock(reply, err)
}
