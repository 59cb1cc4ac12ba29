package metaclient

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// statusAnswer is the outcome of a call to one member. reply is nil if the call failed.
type statusAnswer struct {
	address string
	reply   *metapb.StatusReply
}

// GetStatuses asks any member that has applied timestamp (I4), so it needs no leader. The caller
// batches. See StatusReply for the readers that may use a pending status; the others fail with
// SQLSTATE 72000. The reply has the required positions of groupIDs.
func (c *Client) GetStatuses(ctx context.Context, transactions []*metapb.TransactionRef, timestamp uint64, groupIDs ...uint32) (*metapb.StatusReply, error) {
	request, err := proto.Marshal(&metapb.StatusRequest{Transactions: transactions, Timestamp: timestamp, GroupIds: groupIDs})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The leader is the most likely to have applied a recent timestamp, unless it has failed.
	addresses := []string{c.leaders.get().address}
	if last := c.statusAddress.Load(); last != nil && *last != addresses[0] {
		addresses = []string{*last, addresses[0]}
	}
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == "" })
	// An overdue call stays open beside those to the next members, since all of them may be equally distant.
	answers, isPending := make(chan statusAnswer), map[string]bool{}
	for roundIndex := 0; ; roundIndex++ {
		for _, address := range addresses {
			if !isPending[address] {
				isPending[address] = true
				go c.askForStatuses(ctx, address, request, answers)
			}
			select {
			case answer := <-answers:
				if answer.reply != nil {
					c.statusAddress.Store(&answer.address)
					return answer.reply, nil
				}
				delete(isPending, answer.address)
			case <-time.After(queryProbeDelay):
			case <-ctx.Done():
			}
			if cause := c.getStopCause(ctx); cause != nil {
				return nil, fmt.Errorf("no meta member reports statuses at timestamp %d: %w", timestamp, cause)
			}
		}
		if roundIndex > 0 {
			time.Sleep(retryDelay)
		}
		addresses = c.leaders.listMembers()
		rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	}
}

// askForStatuses sends one member's answer to answers, unless ctx ends.
func (c *Client) askForStatuses(ctx context.Context, address string, request []byte, answers chan<- statusAnswer) {
	payload, err := c.node.GetPeer(address, transport.ClassControl).Call(ctx, metapb.MethodGetStatuses, request)
	reply := &metapb.StatusReply{}
	if err != nil || metapb.DecodeReply(payload, reply) != nil {
		reply = nil
	}
	select {
	case answers <- statusAnswer{address, reply}:
	case <-ctx.Done():
	}
}
