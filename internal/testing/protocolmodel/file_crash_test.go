package protocolmodel

import "testing"

// One replica loses power between any two file operations (I7, I21). Log entry 1 attaches a file with
// row 1, and entry 2 writes row 2 to the delta. A merge, or a replica snapshot, replaces both by a
// second file. Pebble has no write-ahead log, so a crash returns it to its last flush.
const (
	syncBeforeListing ruleSet = 1 << iota
	changeListAtomically
	orderListWithApplied
	truncateBelowFlushed
	keepForFlushedList
	keepForLogEntry
	keepForReader
	keepForCurrentList
	keepForWriter
	keepForDurableLogEntry
)

// A fileSet has one bit for each file.
type fileSet uint8

const (
	attachedFile fileSet = 1 << iota
	mergedFile
)

func (f fileSet) String() string {
	return map[fileSet]string{attachedFile: "the attached file", mergedFile: "the merged file"}[f]
}

type pebbleState struct {
	appliedIndex uint8
	list         fileSet
	hasDeltaRow  bool
}

// A logBounds retains the entries above truncatedIndex through lastIndex.
type logBounds struct{ truncatedIndex, lastIndex uint8 }

func (l logBounds) getNamedFiles() fileSet {
	if l.truncatedIndex == 0 && l.lastIndex >= 1 {
		return attachedFile
	}
	return 0
}

type crashState struct {
	current, flushed pebbleState
	log, durableLog  logBounds
	// writing holds the outputs of running fetches and merges, and synced those that their writer has synced.
	existing, durable, writing, synced, reading fileSet
	isCommitted                                 bool
}

type crashModel struct{ rules ruleSet }

func (m crashModel) getInitialState() crashState { return crashState{} }

func (m crashModel) listSteps(s crashState, emit emitFunc[crashState]) {
	m.listFileSteps(s, attachedFile, emit)
	m.listFileSteps(s, mergedFile, emit)
	m.listLogSteps(s, emit)
	isComplete := s.writing&mergedFile != 0 && (s.synced&mergedFile != 0 || !m.rules.has(syncBeforeListing))
	if next := s; isComplete {
		next.writing, next.synced = s.writing&^mergedFile, s.synced&^mergedFile
		next.current = (pebbleState{appliedIndex: 2, list: mergedFile})
		if s.current.appliedIndex < 2 {
			next.flushed, next.log, next.isCommitted = next.current, logBounds{2, 2}, true
			emit(next, "ingest a replica snapshot that lists the merged file")
		} else {
			if !m.rules.has(orderListWithApplied) {
				next.flushed.list, next.flushed.hasDeltaRow = mergedFile, false
			}
			emit(next, "install the merge")
			next = s
			if !m.rules.has(changeListAtomically) {
				next.current.hasDeltaRow = false
				emit(next, "remove the merged versions from the delta")
			}
		}
	}
	next := s
	next.flushed = s.current
	emit(next, "flush Pebble")
	next = s
	next.reading = s.current.list
	emit(next, "a reader takes a view")
	next.reading = 0
	emit(next, "the reader ends")
	emit(crashState{current: s.flushed, flushed: s.flushed, log: s.durableLog, durableLog: s.durableLog, existing: s.durable, durable: s.durable, isCommitted: s.isCommitted}, faultPrefix+"power loss")
}

func (m crashModel) getRetainedFiles(s crashState) (retained fileSet) {
	for rule, files := range map[ruleSet]fileSet{
		keepForFlushedList: s.flushed.list, keepForLogEntry: s.log.getNamedFiles(), keepForReader: s.reading,
		keepForCurrentList: s.current.list, keepForWriter: s.writing, keepForDurableLogEntry: s.durableLog.getNamedFiles(),
	} {
		if m.rules.has(rule) {
			retained |= files
		}
	}
	return retained
}

func (m crashModel) listFileSteps(s crashState, file fileSet, emit emitFunc[crashState]) {
	isNeeded := file == attachedFile && s.log.lastIndex == 0 || file == mergedFile && s.current.list != mergedFile
	if next := s; isNeeded && s.writing&file == 0 {
		next.existing, next.writing = s.existing|file, s.writing|file
		emit(next, "write %v", file)
	}
	if next := s; s.writing&file != 0 {
		next.durable, next.synced = s.durable|s.existing&file, s.synced|file
		emit(next, "sync %v and its directory", file)
		next = s
		next.writing, next.synced = s.writing&^file, s.synced&^file
		emit(next, "the writer abandons %v", file)
	}
	if next := s; m.getRetainedFiles(s)&file == 0 {
		next.existing, next.durable = s.existing&^file, s.durable&^file
		emit(next, "the clean-up deletes %v", file)
	}
}

func (m crashModel) listLogSteps(s crashState, emit emitFunc[crashState]) {
	if next := s; s.log.lastIndex == 1 || s.log.lastIndex == 0 && s.synced&attachedFile != 0 {
		next.log.lastIndex++
		next.writing, next.synced = s.writing&^attachedFile, s.synced&^attachedFile
		emit(next, "append entry %d", next.log.lastIndex)
	}
	if next := s; !s.isCommitted {
		next.log.lastIndex = 0
		emit(next, "a new leader overwrites the uncommitted entries")
	}
	if next := s; s.current.appliedIndex >= s.log.truncatedIndex && s.current.appliedIndex < min(s.log.lastIndex, s.durableLog.lastIndex) {
		next.isCommitted = true
		next.current.appliedIndex++
		if next.current.appliedIndex == 1 {
			next.current.list |= attachedFile
		} else {
			next.current.hasDeltaRow = true
		}
		emit(next, "apply entry %d", next.current.appliedIndex)
	}
	next, limit := s, s.current.appliedIndex
	if m.rules.has(truncateBelowFlushed) {
		limit = s.flushed.appliedIndex
	}
	next.log = logBounds{max(s.log.truncatedIndex, limit), max(s.log.lastIndex, limit)}
	emit(next, "truncate the log through entry %d", limit)
	s.durableLog = s.log
	emit(s, "sync the log")
}

func (m crashModel) findViolation(s crashState) string {
	hasFirstRow, hasSecondRow := s.current.list != 0, s.current.hasDeltaRow || s.current.list&mergedFile != 0
	switch {
	case (s.current.list|s.reading)&^s.existing != 0:
		return "the list or a reader names a missing file"
	case s.current.appliedIndex == 0 && s.log.getNamedFiles()&^s.existing != 0:
		return "an unapplied log entry names a missing file"
	case s.current.appliedIndex < s.log.truncatedIndex:
		return "the log lacks an entry that must be replayed"
	case hasFirstRow != (s.current.appliedIndex >= 1) || hasSecondRow != (s.current.appliedIndex == 2):
		return "the rows differ from the log through the applied index"
	}
	return ""
}

// isGoal reports whether the merge is durable and no orphan file is left.
func (m crashModel) isGoal(s crashState) bool {
	return s.flushed.list == mergedFile && s.existing == mergedFile
}

func TestFileCrash(t *testing.T) {
	checkRules(t, func(rules ruleSet) model[crashState] { return crashModel{rules} }, []namedRule{
		{syncBeforeListing, "I21 durable before listed"},
		{changeListAtomically, "I21 the list changes atomically"},
		{orderListWithApplied, "I21 in order with the applied position"},
		{truncateBelowFlushed, "I7 truncate below the durable applied index"},
		{keepForFlushedList, "I21 a flushed list retains a file"},
		{keepForLogEntry, "I21 a log entry retains a file"},
		{keepForReader, "I21 a reader retains a file"},
		{keepForCurrentList, "an unflushed list retains a file"},
		{keepForWriter, "a running merge or fetch retains a file"},
		{keepForDurableLogEntry, "a log entry retains a file until its removal is durable"},
	})
}
