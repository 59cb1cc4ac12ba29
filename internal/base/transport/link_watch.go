package transport

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/base/wait"
)

// RelayLister returns the addresses of a few nodes that are in contact with one address. It may block, and is
// called only if that address does not answer.
type RelayLister = func(context.Context) []string

// WatchLink looks for a relay to address whenever that does not answer, until stop is called. It costs only a
// timer if stop follows within relayDelay.
func (n *Node) WatchLink(address string, listRelays RelayLister) (stop func()) {
	ctx, cancel := context.WithCancel(n.ctx)
	timer := time.AfterFunc(relayDelay, func() {
		for err := ctx.Err(); err == nil; err = wait.Sleep(ctx, pathCheckInterval) {
			n.checkLink(address, listRelays)
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// CallWithRelays is CallProto under WatchLink. It repeats a call that a change of path has interrupted.
func (p *Peer) CallWithRelays(ctx context.Context, method Method, request, reply proto.Message, listRelays RelayLister) error {
	defer p.node.WatchLink(p.address, listRelays)()
	for {
		relayAddress := p.node.getRelay(p.address)
		err := p.CallProto(ctx, method, request, reply)
		if !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrConnectionLost) {
			return err
		}
		if p.node.getRelay(p.address) == relayAddress {
			// A call that fails at once has not started the watch.
			p.node.checkLink(p.address, listRelays)
			return err
		}
	}
}

func (n *Node) checkLink(address string, listRelays RelayLister) {
	n.startPathCheck(address, func() {
		ctx, cancel := n.startProbe(address)
		defer cancel()
		if wait.Sleep(ctx, relayDelay) != nil {
			return
		}
		ctx, cancel = context.WithTimeout(ctx, n.config.getPeerTimeout())
		defer cancel()
		for _, relayAddress := range listRelays(ctx) {
			n.SuggestRelay(address, relayAddress)
		}
	})
}
