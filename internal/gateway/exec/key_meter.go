package exec

import "math"

const (
	// minSpanKeyLimit is the least number of keys that a span may examine in one request.
	minSpanKeyLimit = 4
	// minAllowance is the least number of keys that is worth a request.
	minAllowance = 8
	// minRequestKeyLimit is the least result of getRequestKeyLimit.
	minRequestKeyLimit = 384
)

// keyMeter limits the keys that one branch of a plan.Alternatives examines. A nil meter has no limit.
type keyMeter struct {
	// parent is the meter of an enclosing branch, or nil.
	parent                  *keyMeter
	keyCount, limitKeyCount int
	// reservedKeyCount is the part of keyCount that spans in flight may turn out not to need.
	reservedKeyCount int
	// sharedKeyCount is the part of keyCount that built tables, which all input rows use.
	sharedKeyCount int
	// seekCount is the number of points and spans that have been read.
	seekCount int
	// isExhausted reports that the meter has refused a required request.
	isExhausted bool
	// isContested reports that other branches have started.
	isContested bool
}

// getAllowance returns the keys that a request may examine, or 0. Read-ahead gets half of what remains,
// so that it cannot block the head.
func (m *keyMeter) getAllowance(isRequired bool) int {
	allowance := math.MaxInt32
	for ; m != nil; m = m.parent {
		remainingCount := m.limitKeyCount - m.keyCount
		if !isRequired {
			remainingCount = remainingCount/2 - minAllowance
		} else if remainingCount < minSliceKeyCount {
			remainingCount = min(remainingCount+m.reservedKeyCount*2/3, max(minSliceKeyCount, m.limitKeyCount/32))
		}
		if remainingCount < minAllowance || !isRequired && remainingCount < min(minSliceKeyCount, m.limitKeyCount/8) {
			remainingCount = 0
			m.isExhausted = m.isExhausted || isRequired
		}
		allowance = min(allowance, remainingCount)
	}
	return allowance
}

// getRequestKeyLimit returns the most keys of one request of a contested branch. A grant can be several times
// keyCount, and the winner's last request examines all its keys even if the first completes the page.
func (m *keyMeter) getRequestKeyLimit() int {
	if m == nil || !m.isContested {
		return math.MaxInt32
	}
	return max(m.keyCount/3, minRequestKeyLimit)
}

func (m *keyMeter) charge(keyCount, reservedKeyCount int) {
	for ; m != nil; m = m.parent {
		m.keyCount += keyCount
		m.reservedKeyCount += reservedKeyCount
	}
}

// isSequential reports whether the keys come from long spans, in which each costs a tenth of a point.
func (m *keyMeter) isSequential() bool { return m.keyCount > 32*m.seekCount && m.seekCount > 0 }

func (m *keyMeter) getKeyCount() int {
	if m == nil {
		return 0
	}
	return m.keyCount
}

// markShared counts the keys that were charged since keyCount was initialCount as shared.
func (m *keyMeter) markShared(initialCount int) {
	for addedCount := m.getKeyCount() - initialCount; m != nil; m = m.parent {
		m.sharedKeyCount += addedCount
	}
}
