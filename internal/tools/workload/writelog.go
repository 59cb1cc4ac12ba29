package workload

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
)

// A write log is a text file with a header and two lines per write: one before it is sent, and one when
// its outcome is known. A line has the order ID, whether the outcome is known, whether the order exists,
// created_at and status. Every prefix that a crash can leave is a valid log.
const (
	writeLogHeader = "ordex write log 1\n"
	writeLogLine   = "%d %t %t %d %d\n"
	// writeLogTrailer ends the logs of the first release.
	writeLogTrailer = "end\n"
)

// writeLog records writes. A nil *writeLog records nothing. It is safe for concurrent use.
type writeLog struct {
	file      *os.File
	lineCount atomic.Int64

	// mutex makes concurrent writes share an fsync.
	mutex           sync.Mutex
	syncedLineCount int64
}

func createWriteLog(path string) (*writeLog, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	_, err = file.WriteString(writeLogHeader)
	return &writeLog{file: file}, errors.Join(err, syscall.Flock(int(file.Fd()), syscall.LOCK_EX))
}

func (l *writeLog) appendLine(state orderState, isKnown bool) error {
	_, err := fmt.Fprintf(l.file, writeLogLine, state.id, isKnown, state.exists, state.createdAt, state.status)
	return err
}

// recordAttempt makes a write durable in the log before it is sent. Otherwise a crash could leave a log
// that demands an older state than the database has.
func (l *writeLog) recordAttempt(state orderState) error {
	if l == nil {
		return nil
	}
	if err := l.appendLine(state, false); err != nil {
		return err
	}
	lineNumber := l.lineCount.Add(1)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.syncedLineCount >= lineNumber {
		return nil
	}
	lineCount := l.lineCount.Load()
	if err := l.file.Sync(); err != nil {
		return err
	}
	l.syncedLineCount = lineCount
	return nil
}

// recordOutcome needs no fsync: if its line is lost, the outcome counts as unknown.
func (l *writeLog) recordOutcome(state orderState) error {
	if l == nil {
		return nil
	}
	return l.appendLine(state, true)
}

func (l *writeLog) close() error {
	if l == nil {
		return nil
	}
	return errors.Join(l.file.Sync(), syscall.Flock(int(l.file.Fd()), syscall.LOCK_UN), l.file.Close())
}

// loggedOrder lists the states that the logs allow for an order.
type loggedOrder struct {
	// states are those of the writes of unknown outcome, after the last known state if hasKnownState.
	states        []orderState
	hasKnownState bool
}

func (o loggedOrder) isKnown() bool { return o.hasKnownState && len(o.states) == 1 }

func (o loggedOrder) allowsState(actual orderState) bool {
	for _, state := range o.states {
		if state == actual || !state.exists && !actual.exists {
			return true
		}
	}
	return !o.hasKnownState
}

// readWriteLog applies the lines of a log to orders. It ignores an unfinished last line.
func readWriteLog(path string, orders map[int64]loggedOrder) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		return fmt.Errorf("the driver that writes %s is still running", path)
	}
	reader := bufio.NewReader(file)
	if header, _ := reader.ReadString('\n'); header != writeLogHeader {
		return fmt.Errorf("%s does not start with %q", path, writeLogHeader)
	}
	for lineNumber := 2; ; lineNumber++ {
		line, err := reader.ReadString('\n')
		if errors.Is(err, io.EOF) || line == writeLogTrailer {
			return nil
		}
		var state orderState
		var isKnown bool
		if err == nil {
			_, err = fmt.Sscanf(line, writeLogLine, &state.id, &isKnown, &state.exists, &state.createdAt, &state.status)
		}
		if err != nil {
			return fmt.Errorf("%s, line %d: %w", path, lineNumber, err)
		}
		order := orders[state.id]
		if isKnown {
			order = loggedOrder{states: order.states[:0], hasKnownState: true}
		}
		order.states = append(order.states, state)
		orders[state.id] = order
	}
}
