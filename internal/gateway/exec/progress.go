package exec

import (
	"cmp"
	"math"
)

// maxProbedPositionCount is the most positions of a lookup among which one long span can decide its cost.
const maxProbedPositionCount = 64

// progress predicts the keys of a running pipeline from the share of its input that each operator has processed.
type progress struct {
	// fraction is the share of all its rows that the last visited operator has emitted.
	fraction float64
	// keyCount is what the visited lookups have examined, and totalKeyCount what they examine for all their input.
	keyCount, totalKeyCount float64
	// driverKeyCount is the totalKeyCount after the first lookup with an unread part. It has read driverFraction.
	driverKeyCount, driverFraction float64
	// taskFraction is the share of its input that the first stage with tasks has taken, or 0 without one.
	taskFraction, unfinishedTaskCount float64
	// passedRowCount of neededRowCount rows have reached a limit.
	passedRowCount, neededRowCount int64
	// isBlocking reports that an operator needs all its input, and isUnknown that a fraction cannot be measured.
	isBlocking, isUnknown bool
	// isPending reports that a probe is in flight.
	isPending bool
}

func (p *progress) recordReadFraction(readFraction float64) {
	if p.driverFraction == 0 && readFraction < 1 {
		p.driverKeyCount, p.driverFraction = p.totalKeyCount, readFraction
	}
	p.fraction *= readFraction
}

// progressReporter is an operator or an expansion that holds rows back or reads keys.
type progressReporter interface{ addProgress(p *progress) }

func addProgressOf(value any, p *progress) {
	if reporter, ok := value.(progressReporter); ok {
		reporter.addProgress(p)
	}
}

func (p *pipeline) addProgress(result *progress) {
	for _, o := range p.operators {
		addProgressOf(o, result)
	}
}

func (p *parallelEnd) addProgress(result *progress) { p.local.addProgress(result) }

func (l *lookup) addProgress(p *progress) {
	positionCount := float64(l.window.positionCount)
	if positionCount == 0 || p.fraction == 0 {
		return
	}
	unreadCount, heldRowCount, longSpan := l.measureWindow()
	keyCount := float64(l.sizer.keyCount)
	readFraction := max(positionCount-unreadCount, 0) / positionCount
	if longSpan != nil {
		// A long span says little about the other positions.
		longKeyCount := min(float64(l.extent.keyCount), keyCount)
		readFraction = keyCount / ((keyCount-longKeyCount)/max(readFraction, 1/positionCount) + unreadCount + longKeyCount + l.extent.estimateUnreadKeys(longSpan, p))
	} else if positionCount == 1 && unreadCount > 0 && keyCount > 0 {
		p.isUnknown = true
	}
	p.keyCount += keyCount
	if readFraction > 0 {
		p.totalKeyCount += keyCount / readFraction / p.fraction
	} else {
		p.totalKeyCount += positionCount / p.fraction
	}
	isDriver := p.driverFraction == 0
	p.recordReadFraction(readFraction)
	if isDriver && positionCount > 2 {
		// Several spans can differ too much for a minimum.
		p.driverKeyCount = 0
	}
	if heldRowCount > 0 {
		p.fraction *= float64(l.emittedRowCount) / float64(l.emittedRowCount+heldRowCount)
	}
}

// measureWindow returns the positions that remain to be read, and the entries that are read but not emitted.
// The span of l.extent counts as read. If it is not, longSpan is its first unread part.
func (l *lookup) measureWindow() (unreadCount float64, heldRowCount int, longSpan *position) {
	heldRowCount = countEntries(l.cursor.remaining)
	for _, c := range l.window.chunks {
		for i := c.headIndex; i < len(c.positions); i++ {
			member := &c.positions[i]
			heldRowCount += member.countHeldEntries()
			switch {
			case !member.hasUnreadKeys():
			case l.extent.contains(member) && l.window.positionCount <= maxProbedPositionCount && !l.sizer.isConcurrent:
				longSpan = cmp.Or(longSpan, member)
			case member.pageCount > 0 || member.state == positionReady:
				unreadCount += 0.5
			default:
				unreadCount++
			}
		}
	}
	return unreadCount, heldRowCount, longSpan
}

func (c *concurrentExpand) addProgress(p *progress) {
	if c.takenRowCount == 1 && c.headIndex < len(c.tasks) && c.tasks[c.headIndex].expansion != nil {
		addProgressOf(c.tasks[c.headIndex].expansion, p)
		return
	}
	unfinishedCount := 0
	for i := c.headIndex; i < len(c.tasks); i++ {
		if t := &c.tasks[i]; t.event == eventRow && !t.isFinished {
			unfinishedCount++
		}
	}
	if c.takenRowCount > 0 {
		p.taskFraction = cmp.Or(p.taskFraction, p.fraction)
		p.unfinishedTaskCount += float64(unfinishedCount)
		p.fraction *= 1 - float64(unfinishedCount)/float64(c.takenRowCount)
	}
}

func (c *collect) addProgress(p *progress) {
	switch _, isDistinct := c.collector.(*distinct); {
	case isDistinct || c.stage.depth > 0 || len(c.runs.key.columns) > 0:
	case c.heldEvent == eventPending:
		p.isBlocking = true
		if passedFraction := float64(p.passedRowCount) / float64(max(p.neededRowCount, 1)); passedFraction > p.fraction {
			// A limit ends the input early.
			p.totalKeyCount *= p.fraction / passedFraction
		}
	default:
		p.fraction = float64(c.outputIndex) / float64(max(c.outputEnd, 1))
	}
}

func (l *limit) addProgress(p *progress) {
	if l.depth == 0 && l.hasGroup && l.neededRowCount < math.MaxInt32 {
		p.passedRowCount, p.neededRowCount = l.neededRowCount-l.rowsToSkip-l.rowsToEmit, l.neededRowCount
	}
}

func (x *expand) addProgress(p *progress) {
	if _, isUnion := x.expansion.(*valuesExpansion); isUnion {
		p.isUnknown = true
	} else if x.isStarted {
		addProgressOf(x.expansion, p)
	}
}

func (m *mergeExpansion) addProgress(p *progress) {
	heldRowCount, unreadKeyCount := len(m.order), 0.0
	for i := range m.positions {
		span := &m.positions[i]
		heldRowCount += span.countHeldEntries() + countEntries(m.cursors[i].remaining)
		switch {
		case !span.hasUnreadKeys():
		case i < len(m.extents) && m.extents[i] != nil:
			unreadKeyCount += m.extents[i].estimateUnreadKeys(span, p)
		default:
			p.isUnknown = true
		}
	}
	keyCount := float64(m.sizer.keyCount)
	p.keyCount += keyCount
	p.totalKeyCount += keyCount + unreadKeyCount
	p.recordReadFraction((keyCount + 1) / (keyCount + 1 + unreadKeyCount))
	p.fraction *= max(1-float64(heldRowCount)/(keyCount+1), 0)
}

func (*mergeUnionExpansion) addProgress(p *progress) { p.isUnknown = true }
func (*iterateExpansion) addProgress(p *progress)    { p.isUnknown = true }
func (*sharedExpansion) addProgress(p *progress)     { p.isUnknown = true }

func (h *hashJoinExpansion) addProgress(p *progress) { p.isUnknown = p.isUnknown || !h.table.isBuilt }

// addProgress gives the progress of the winner, or else of the branch that looks cheapest.
func (a *alternativesExpansion) addProgress(p *progress) {
	leader := cmp.Or(a.winner, a.leader)
	if leader.state == branchRunning && !leader.isEnded {
		leader.pipeline.addProgress(p)
	}
	p.isUnknown = p.isUnknown || a.winner == nil
}
