package main

import (
	"fmt"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
)

// newProgressBar returns a bar on standard error. Where that is not a terminal, it draws rarely.
func newProgressBar(description, unit string, total int64) *progressbar.ProgressBar {
	interval := 10 * time.Second
	if info, err := os.Stderr.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
		interval = 100 * time.Millisecond
	}
	return progressbar.NewOptions64(total,
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetDescription(description),
		progressbar.OptionThrottle(interval),
		progressbar.OptionShowIts(),
		progressbar.OptionSetItsString(unit),
		progressbar.OptionSetWidth(30),
		progressbar.OptionOnCompletion(func() { fmt.Fprintln(os.Stderr) }),
	)
}

// newProgressCallback returns a function that shows a bar from its first call on.
func newProgressCallback(description, unit string) func(finished, total int64) {
	var bar *progressbar.ProgressBar
	return func(finished, total int64) {
		if bar == nil {
			bar = newProgressBar(description, unit, total)
		}
		_ = bar.Set64(finished)
	}
}
