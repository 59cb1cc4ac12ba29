package exec

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
)

// event is the outcome of one pull. A value of zero or more is the end of a group of that depth.
type event int32

const (
	// eventRow means that the shared row holds the next row.
	eventRow event = -1
	// eventPending means that the next event depends on a read that is in flight or, for a
	// speculative pull, on a read that only a required pull starts.
	eventPending event = -2
	// eventQueryEnd closes the outermost group. An operator is not pulled again after it.
	eventQueryEnd event = 0
)

// endsGroup reports whether e closes the group of the given depth or a group that encloses it.
func (e event) endsGroup(depth int) bool { return e >= 0 && int(e) <= depth }

// operator is the run-time state of one step. A Query reuses its operators between executions.
type operator interface {
	// open prepares an execution and passes the demand for its input on.
	open(demand demand)
	next(isRequired bool) (event, error)
	// skipGroup discards the remaining rows of the current group of the given depth, so that the
	// next event is the end of that group. The caller has received a row of the group.
	skipGroup(depth int)
	// close releases reads and buffers. It does not close the input.
	close()
}

// demand is the number of rows that later steps are expected to need. Zero means all.
type demand struct {
	// totalRows is the demand of the whole query.
	totalRows int
	// groupRows is the demand of one group at the operator's depth.
	groupRows int
	// exactRows is set if no row after the first exactRows of a group can reach the client.
	exactRows int
}

// maxLazyRows is the largest demand that restricts read-ahead. Above it, the rows wasted by reading
// a window ahead are few beside the rows needed.
const maxLazyRows = 8192

// isLazy reports whether only a required pull may start reads.
func (d demand) isLazy() bool { return d.totalRows > 0 && d.groupRows > 0 }

// toEstimate returns the demand for the input of a step that may drop or multiply rows.
func (d demand) toEstimate() demand {
	d.exactRows = 0
	return d
}

// stageLayout is the part of a compiled step that all operators need.
type stageLayout struct {
	// depth is the number of enclosing Nested steps in its pipeline.
	depth int
	// rootDepth is the greatest depth at which the pipeline has only one group.
	rootDepth int
	// liveSlots lists the input slots that this step or a later one reads, in the order in which
	// they are written.
	liveSlots []int
	// outerSlotCounts[d] is the number of liveSlots that are written before a group of depth d begins.
	outerSlotCounts []int
}

// clearGroupSlots sets to NULL the live slots that are undefined at the given group end, so that
// their stale values are not copied.
func (s *stageLayout) clearGroupSlots(row []types.Datum, end event) {
	clearSlots(row, s.liveSlots[s.outerSlotCounts[end]:])
}

func clearSlots(row []types.Datum, slots []int) {
	for _, slot := range slots {
		row[slot] = types.Datum{}
	}
}

// maxRetainedElements bounds the capacity of the slices that an idle, reusable query keeps.
const maxRetainedElements = 1024

// resetSlice empties a slice and drops its references. It keeps the array only if it is small.
func resetSlice[Slice ~[]Element, Element any](slice Slice) Slice {
	if cap(slice) > maxRetainedElements {
		return nil
	}
	return slices.Delete(slice, 0, len(slice))
}
