package feed

import (
	"encoding/binary"
	"slices"

	"ordex.invalid/ordex.git/internal/base/varint"
)

// RequestLength is the size of a snapshot request.
const RequestLength = 9

// Request asks for the changes after a timestamp.
type Request struct {
	Since uint64
	// HasWitnesses means that the gateway confirms the leadership itself, so the leader answers at once.
	HasWitnesses bool
}

// AppendTo appends the encoded request.
func (r Request) AppendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, r.Since)
	if r.HasWitnesses {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// DecodeRequest is the inverse of Request.AppendTo.
func DecodeRequest(encoded []byte) (Request, error) {
	if len(encoded) != RequestLength {
		return Request{}, errMalformed
	}
	return Request{Since: binary.LittleEndian.Uint64(encoded), HasWitnesses: encoded[8] != 0}, nil
}

// Claim is a statement by a meta member: it is in Term, and the Raft IDs are its own or, for the
// leader, those of the other voters. A leader's claim precedes its snapshot reply.
type Claim struct {
	Term       uint64
	ReplicaIDs []uint64
}

// AppendTo appends the encoded claim.
func (c Claim) AppendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, c.Term), uint64(len(c.ReplicaIDs)))
	for _, replicaID := range c.ReplicaIDs {
		buffer = binary.LittleEndian.AppendUint64(buffer, replicaID)
	}
	return buffer
}

// Decode replaces c, reusing its memory, and returns the bytes that follow the claim.
func (c *Claim) Decode(encoded []byte) (rest []byte, err error) {
	input := varint.NewReader(encoded)
	c.Term, c.ReplicaIDs = input.ReadFixed64(), c.ReplicaIDs[:0]
	for count := input.ReadUint64(); count > 0 && input.Err() == nil; count-- {
		c.ReplicaIDs = append(c.ReplicaIDs, input.ReadFixed64())
	}
	if input.Err() != nil {
		return nil, errMalformed
	}
	return input.GetRest(), nil
}

// CountWitnessesNeeded returns how many other voters make a majority with the leader that claimed c.
func (c Claim) CountWitnessesNeeded() int { return (len(c.ReplicaIDs) + 1) / 2 }

// IsConfirmedBy reports whether witnesses prove that the leader that claimed c had no successor when
// they were asked: a successor needs a majority in a higher term, which would include one of them.
// A member whose disk may have been rolled back has a new Raft ID, and so confirms nothing (I10).
func (c Claim) IsConfirmedBy(witnesses []Claim) bool {
	count := 0
	for _, voterID := range c.ReplicaIDs {
		if slices.ContainsFunc(witnesses, func(witness Claim) bool { return c.isSupportedBy(witness, voterID) }) {
			count++
		}
	}
	return c.Term != 0 && count >= c.CountWitnessesNeeded()
}

// IsSupportedBy reports whether witness counts toward IsConfirmedBy.
func (c Claim) IsSupportedBy(witness Claim) bool {
	return slices.ContainsFunc(c.ReplicaIDs, func(voterID uint64) bool { return c.isSupportedBy(witness, voterID) })
}

func (c Claim) isSupportedBy(witness Claim, voterID uint64) bool {
	return witness.Term == c.Term && len(witness.ReplicaIDs) == 1 && witness.ReplicaIDs[0] == voterID
}
