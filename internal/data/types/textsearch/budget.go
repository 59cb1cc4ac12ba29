package textsearch

const (
	// nodeBytes covers a decoded node and its part of the stack, since a query can be as deep as it is long.
	nodeBytes = 256
	// minReservedBytes is the step in which a search reserves memory.
	minReservedBytes = 16 << 10
	wordNumberBytes  = 8
)

// EstimateParsingBytes returns the memory for parsing a query, in which each byte can be an operator.
func EstimateParsingBytes(text string) int { return nodeBytes * min(len(text)/2, maxNodeCount) }

// Budget pays for matching or ranking one document. The error of either function ends the operation.
type Budget struct {
	CountWork WorkCounter
	// ReserveTotal precedes the growth of the operation's memory to totalBytes.
	ReserveTotal func(totalBytes int) error
}

// meter is the account of one operation with its Budget.
type meter struct {
	budget                   Budget
	heldBytes, reservedBytes int
	// err is the first error of budget. Once it is set, no term is found.
	err error
}

// countWork reports whether the operation may continue.
func (m *meter) countWork(unitCount int) bool {
	if m.err == nil {
		m.err = m.budget.CountWork(unitCount)
	}
	return m.err == nil
}

// hold precedes an allocation, and reports whether the operation may continue.
func (m *meter) hold(byteCount int) bool {
	if m.heldBytes += byteCount; m.heldBytes > m.reservedBytes+minReservedBytes && m.err == nil {
		m.reservedBytes = m.heldBytes
		m.err = m.budget.ReserveTotal(m.reservedBytes)
	}
	return m.err == nil
}

func (m *meter) release(byteCount int) { m.heldBytes -= byteCount }

// decodeNodes returns no nodes if their memory is refused.
func (m *meter) decodeNodes(query Query) []node {
	if !m.hold(nodeBytes * min(query.CountNodes(), maxNodeCount)) {
		return nil
	}
	return query.decodeNodes()
}
