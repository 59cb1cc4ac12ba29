package intents

import (
	"bytes"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// checkDeletions is checkWrites for a request with ChecksDeletions. It accepts no write.
func (c *Command) checkDeletions(request *storepb.PrepareRequest, writes []storepb.Write) (_ []storepb.Write, refusal *storepb.Outcome) {
	for index, found := range c.findNewestWrites(writes) {
		write := storepb.Write{Kind: storepb.LockKeyShare, Key: writes[index].Key}
		if found.owner != nil && found.owner.Record.Id == request.Transaction.Id {
			continue
		}
		if found.Kind == storepb.Delete {
			holder := &storepb.LockHolder{Transaction: found.owner.Record, Sequence: found.sequence, Mode: found.Kind.GetLockMode()}
			refusal = c.addHolders(refusal, write, []*storepb.LockHolder{holder})
		} else if isDeleted, _ := c.checkVersion(request, write, &heldKey{isHeldEarlier: true}); isDeleted {
			return nil, &storepb.Outcome{Code: storepb.Code_CODE_CONFLICT, Key: bytes.Clone(write.Key)}
		}
	}
	return nil, refusal
}
