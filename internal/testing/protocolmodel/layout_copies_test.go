package protocolmodel

func (m layoutModel) openMove(group *layoutGroup) {
	if !group.hasOpenMove && m.rules.has(cancelMergeAtMove) {
		group.replicas[0].merge, group.replicas[1].merge = runningMerge{}, runningMerge{}
	}
	group.hasOpenMove = true
}

// importView applies one import command at the destination. An import only adds data.
func (m layoutModel) importView(s *layoutState, view layoutView) {
	group := &s.groups[1-s.move.source]
	if m.openMove(group); m.rules.has(adoptWatermark) {
		group.watermark = max(group.watermark, s.move.watermark)
	}
	for index := range 2 {
		replica := &group.replicas[index]
		replica.isFilterStale = replica.isFilterStale || !m.rules.has(updateDeltaFilter) && replica.delta == 0 && view.delta != 0
		replica.delta |= view.delta
		if view.segment != 0 {
			replica.segment = view.segment
		}
	}
}

func (m layoutModel) listMoveSteps(s layoutState, emit emitFunc[layoutState]) {
	move := s.move
	if next := s; move.phase == noMove && s.moveCount < m.maxMoveCount {
		next.moveCount, next.move = s.moveCount+1, layoutMove{phase: moveBegun, source: s.owner}
		m.openMove(&next.groups[s.owner])
		emit(next, "begin a move from %v", s.owner)
	}
	if move.phase == moveBegun || move.phase == moveCopying && !m.rules.has(transferOncePerMove) {
		for index, replica := range s.groups[move.source].replicas {
			next := s
			next.move = layoutMove{phase: moveCopying, source: move.source, view: m.copyFiles(replica.layoutView), watermark: s.groups[move.source].watermark, remainder: move.remainder}
			emit(next, "a transfer takes a view of %v%d", move.source, index)
		}
	}
	if move.phase == moveCopying {
		m.listTransferSteps(s, emit)
	}
	if next := s; move.phase == moveFrozen {
		next.owner, next.move.phase = 1-move.source, moveSwitched
		emit(next, "switch the owner to %v", next.owner)
	}
	if next := s; move.phase != noMove && move.phase < moveSwitched {
		next.move = layoutMove{phase: moveCancelled, source: move.source}
		emit(next, "cancel the move")
	}
	for id := range layoutGroupID(2) {
		if move.phase >= moveSwitched && !move.isFinished[id] {
			emit(m.finishMove(s, id), "%v finishes the move", id)
		}
	}
}

func (m layoutModel) listTransferSteps(s layoutState, emit emitFunc[layoutState]) {
	move := s.move
	if next := s; !move.hasSentFiles {
		next.move.hasSentFiles = true
		m.importView(&next, layoutView{segment: move.view.segment})
		emit(next, "the destination imports the view's files")
	}
	if next := s; !move.hasSentDelta {
		next.move.hasSentDelta = true
		if !m.rules.has(moveFromOneView) {
			move.view.delta = s.groups[move.source].replicas[0].delta
		}
		m.importView(&next, layoutView{delta: move.view.delta})
		emit(next, "the destination imports the view's delta")
	}
	if next := s; move.hasSentFiles && move.hasSentDelta && s.intent == 0 {
		m.importView(&next, layoutView{delta: move.remainder})
		next.move = layoutMove{phase: moveFrozen, source: move.source}
		emit(next, "freeze and import the remainder")
	}
}

func (m layoutModel) finishMove(s layoutState, id layoutGroupID) layoutState {
	group := &s.groups[id]
	clipsFiles := s.move.phase == moveSwitched && m.rules.has(clipAtFinish) || s.move.phase == moveCancelled && m.rules.has(clipAtCancel)
	for index := 0; index < 2 && id != s.owner; index++ {
		replica := &group.replicas[index]
		replica.delta = 0
		if clipsFiles && replica.segment != 0 {
			replica.segment, replica.clipped = 0, replica.segment
		}
	}
	group.hasOpenMove, s.move.isFinished[id] = false, true
	if s.move.isFinished[1-id] {
		s.move = layoutMove{}
	}
	return s
}

func (m layoutModel) listBackupSteps(s layoutState, emit emitFunc[layoutState]) {
	backup, group := s.backup, s.groups[s.owner]
	if next := s; !backup.isRunning && s.backupCount < m.maxBackupCount {
		next.backupCount, next.backup.isRunning, next.backup.timestamp = s.backupCount+1, true, s.now
		emit(next, "begin a backup at %d", s.now)
	}
	if !backup.isRunning || group.watermark > backup.timestamp && m.rules.has(checkBackupWatermark) {
		return
	}
	for index, replica := range group.replicas {
		view, restoreTimestamp := m.copyFiles(replica.layoutView), s.now
		if !m.rules.has(backUpFromOneView) {
			view.delta = group.replicas[1-index].delta
		}
		if m.rules.has(backUpIntents) {
			view.delta |= s.intent
		}
		if !m.rules.has(backUpCompleteManifest) && s.backupCount > 1 {
			view.delta &^= view.delta.filterThrough(backup.previousTimestamp)
			if view.segment <= backup.previousTimestamp {
				view.segment = backup.previousValue
			}
		}
		if m.rules.has(filterBackupByTimestamp) {
			restoreTimestamp = backup.timestamp
		}
		next, restored := s, s.readValue(view, restoreTimestamp)
		next.backup = layoutBackup{isWrong: restored != s.getExpectedValue(backup.timestamp)}
		if !m.rules.has(backUpCompleteManifest) {
			next.backup.previousTimestamp, next.backup.previousValue = backup.timestamp, restored
		}
		emit(next, "back up from %v%d; a restore gives value %d", s.owner, index, restored)
	}
}
