package window

import "slices"

// countFinalRows returns how many leading rows have results that no row after the first knownRowCount can change.
func (p partition) countFinalRows(knownRowCount int) int {
	p.rowCount = knownRowCount
	for p.advanceRow() {
		if slices.ContainsFunc(p.Calls, p.mayNeedLaterRow) {
			break
		}
	}
	return p.index
}

// mayNeedLaterRow reports whether a row after the last of p can change the result of call for the current row.
func (p *partition) mayNeedLaterRow(call *Call) bool {
	fields := p.getRow(p.index)[:call.FirstField+len(call.Arguments)]
	start, end, err := call.Frame.getBounds(p, fields)
	switch call.Name {
	case "row_number", "rank", "dense_rank":
		return false
	case "percent_rank", "cume_dist", "ntile":
		return true
	case "lag":
		return p.index-int(fields[call.FirstField+1].Int()) >= p.rowCount
	case "lead":
		return p.index+int(fields[call.FirstField+1].Int()) >= p.rowCount
	case "first_value":
		if start < end {
			return false
		}
	case "nth_value":
		if start+int(fields[call.FirstField+1].Int()) <= end {
			return false
		}
	}
	switch frame := call.Frame; {
	case err != nil:
		return false
	case frame.HasPeers || frame.End == Unbounded:
		return end == p.rowCount
	default:
		return frame.End == Following && fields[len(fields)-1].Int() >= int64(p.rowCount-p.index)
	}
}
