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
func (c *snapshotCall) streamView(attempt uint64, source *leader) {
	reply, err := c.client.streamView(c.client.ctx, source, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.progressTime = 0
	})
	c.mutex.Lock()
	if attempt != c.attempt {
		c.mutex.Unlock()
		return
	}
	c.applyReplyAndUnlock(reply, err)
}
