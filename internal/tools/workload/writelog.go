package workload

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"sync"
)

// A write log is a text file: the header, one line per write, and the trailer. A line has the
// order ID, whether the outcome is known, whether the order exists, created_at and status.
// The writes of one order appear in the order in which they took effect.
const (
	writeLogHeader  = "ordex write log 1"
	writeLogLine    = "%d %t %t %d %d\n"
	writeLogTrailer = "end"
)

// writeLog records outcomes. A nil *writeLog records nothing.
type writeLog struct {
	mutex  sync.Mutex
	file   *os.File
	buffer *bufio.Writer // keeps the first error for close
}

func createWriteLog(path string) (*writeLog, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	log := &writeLog{file: file, buffer: bufio.NewWriter(file)}
	fmt.Fprintln(log.buffer, writeLogHeader)
	return log, nil
}

func (l *writeLog) append(state orderState, isKnown bool) {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	fmt.Fprintf(l.buffer, writeLogLine, state.id, isKnown, state.exists, state.createdAt, state.status)
}

func (l *writeLog) close() error {
	if l == nil {
		return nil
	}
	fmt.Fprintln(l.buffer, writeLogTrailer)
	return errors.Join(l.buffer.Flush(), l.file.Sync(), l.file.Close())
}

type loggedState struct {
	orderState
	isKnown bool
}

// readWriteLog updates states with the last entry of each order in a log.
func readWriteLog(path string, states map[int64]loggedState) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	scanner := bufio.NewScanner(file)
	if !scanner.Scan() || scanner.Text() != writeLogHeader {
		return fmt.Errorf("%s does not start with %q", path, writeLogHeader)
	}
	for lineNumber := 2; scanner.Scan(); lineNumber++ {
		if scanner.Text() == writeLogTrailer {
			return nil
		}
		var state loggedState
		if _, err := fmt.Sscanf(scanner.Text(), writeLogLine, &state.id, &state.isKnown, &state.exists, &state.createdAt, &state.status); err != nil {
			return fmt.Errorf("%s, line %d: %w", path, lineNumber, err)
		}
		states[state.id] = state
	}
	return errors.Join(fmt.Errorf("%s is incomplete: its driver is still running or was killed", path), scanner.Err())
}
