package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime/pprof"
	"strings"
	"sync"
	"time"
	"unsafe"
)

// These words start the lines that the summary of a failure quotes.
const (
	settingsMark  = "SETTINGS"
	faultMark     = "FAULT"
	violationMark = "VIOLATION"
)

var (
	// traceNames has the traceName of each set of profile labels. Goroutines inherit those, so they tell which node has
	// written to the logger that all share.
	traceNames sync.Map
	isTraced   bool
)

type traceName struct {
	text string
	life context.Context
}

//go:linkname getProfileLabels runtime/pprof.runtime_getProfLabel
func getProfileLabels() unsafe.Pointer

// setTraceName names the calling goroutine and those that it starts, in the trace and in goroutine dumps.
// Their lines are dropped once life has ended.
func setTraceName(life context.Context, name string) {
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("name", name)))
	traceNames.Store(getProfileLabels(), traceName{name, life})
}

// tracef prints a line with the simulated time and the caller's name. It is not buffered, since a panic may follow.
func tracef(format string, arguments ...any) {
	stored, _ := traceNames.LoadOrStore(getProfileLabels(), traceName{"-", context.Background()})
	name := stored.(traceName)
	if line := fmt.Sprintf(format, arguments...); isTraced && name.life.Err() == nil || strings.HasPrefix(line, violationMark) {
		fmt.Printf("%s %-13s  %s\n", time.Now().UTC().Format("04:05.000000"), name.text, line)
	}
}

type traceWriter struct{}

func (traceWriter) Write(line []byte) (int, error) {
	tracef("%s", line[:len(line)-1])
	return len(line), nil
}

// startTrace sends the servers' logs to the trace, which is printed if isPrinted.
func startTrace(isPrinted bool) {
	isTraced = isPrinted
	removeTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	slog.SetDefault(slog.New(slog.NewTextHandler(traceWriter{}, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: removeTime})))
}

// printGoroutines prints each distinct stack with its goroutines' name.
func printGoroutines() { _ = pprof.Lookup("goroutine").WriteTo(os.Stdout, 1) }
