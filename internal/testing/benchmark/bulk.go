package benchmark

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/tools/backup"
	"ordex.invalid/ordex.git/internal/tools/importer"
)

const updatedRowCount, deletedRowCount, copiedRowCount = 3_000_000, 2_000_000, 5_000_000

// updateTitle is the only step that the next one follows at once even without a load, so that the index build meets its intents.
const updateTitle = "UPDATE"

// bulkStep is one large statement or job. The DELETE needs the COPY.
type bulkStep struct {
	title string
	run   func(context.Context, *Server) error
}

func (s *Suite) listBulkSteps() []bulkStep {
	return []bulkStep{
		// The writers of `peak` change the newest orders. The update keeps the values that its readers check.
		{updateTitle, newScript(1, fmt.Sprint("UPDATE orders SET total_cents = total_cents + 0 WHERE id > ", s.DiskOrderCount-updatedRowCount))},
		{"CREATE INDEX", newScript(1, "CREATE INDEX orders_by_total ON orders (total_cents)")},
		{"COPY", copyPayments},
		{"import", importPayments},
		{"backup", writeTemporaryBackup},
		{"DELETE", newScript(1, fmt.Sprint("DELETE FROM copied WHERE id < ", deletedRowCount))},
	}
}

const (
	dropBulkObjects  = "DROP INDEX IF EXISTS orders_by_total;\nDROP TABLE IF EXISTS copied, imported"
	paymentSchema    = ";\nCREATE TABLE %[1]s (id bigint PRIMARY KEY, customer_id bigint, cents bigint, reference text);\nCREATE INDEX ON %[1]s (customer_id)"
	paymentPartCount = 50
)

// getPaymentParts returns the COPY data of copiedRowCount rows.
var getPaymentParts = sync.OnceValue(func() (parts [paymentPartCount][]byte) {
	random := rand.New(rand.NewPCG(1, 1))
	for id := range copiedRowCount {
		part := &parts[id*paymentPartCount/copiedRowCount]
		*part = fmt.Appendf(*part, "%d\t%d\t%d\t%016x\n", id, random.IntN(1_000_000), random.IntN(100_000), random.Uint64())
	}
	return parts
})

func copyPayments(ctx context.Context, server *Server) error {
	connection, err := pgconn.Connect(ctx, server.DSNs[0])
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	parts := getPaymentParts()
	_, err = connection.CopyFrom(ctx, new(net.Buffers(parts[:])), "COPY copied FROM STDIN")
	return err
}

func importPayments(ctx context.Context, server *Server) error {
	const sampleBytesPerPart = 8 << 10
	var sample []byte
	input := importer.Input{RowCount: copiedRowCount, GetSample: func() []byte { return sample }}
	for _, part := range getPaymentParts() {
		sample = append(sample, part[:bytes.LastIndexByte(part[:sampleBytesPerPart], '\n')+1]...)
		input.Parts = append(input.Parts, importer.Part{SizeBytes: int64(len(part)), Open: func(context.Context) (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewReader(part)), nil
		}})
	}
	_, err := importer.Run(ctx, importer.Options{DSNs: server.DSNs, Table: "imported"}, input)
	return err
}

func writeTemporaryBackup(ctx context.Context, server *Server) error {
	directory, err := os.MkdirTemp("", "ordex-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	_, err = backup.Write(ctx, backup.Options{DSN: server.DSNs[0], Location: directory})
	return err
}

var joinLatency = Metric{"p99 ms of `history`", func(s Sample) float64 { return s.JoinP99 }}

// bulkSeries is one way to run the steps.
type bulkSeries struct {
	title   string
	hasLoad bool
	// pause follows each step.
	pause time.Duration
}

// measureBulkWork times each step alone, and beside `peak` at a third of its peak rate: back to back, and with
// OverloadDuration after each. The query filter selects steps by the title of their series, a comma and their own.
func (s *Suite) measureBulkWork(ctx context.Context) error {
	return s.runOnDiskServers(ctx, false, func(ctx context.Context, filter *regexp.Regexp) (err error) {
		getPaymentParts()
		for _, kind := range []bulkSeries{{"Bulk work alone", false, 0}, {"Bulk work back to back", true, 0}, {"Bulk work with pauses", true, s.OverloadDuration}} {
			steps := slices.DeleteFunc(s.listBulkSteps(), func(step bulkStep) bool { return !filter.MatchString(kind.title + ", " + step.title) })
			var readRate float64
			if err == nil && len(steps) > 0 && kind.hasLoad {
				readRate, err = s.getBulkReadRate(ctx)
			}
			if err == nil && len(steps) > 0 {
				err = s.runBulkSeries(ctx, kind.title, steps, readRate, kind.pause)
			}
		}
		return errors.Join(err, runScript(ctx, s.ordex, dropBulkObjects))
	})
}

func (s *Suite) getBulkReadRate(ctx context.Context) (float64, error) {
	if s.Rate != 0 {
		return s.Rate, nil
	}
	peakRate, err := s.startAndGetPeakRate(ctx)
	return peakRate / 3, err
}

// runBulkSeries runs steps beside readRate reads a second, which may be 0. Each is followed by pause.
func (s *Suite) runBulkSeries(ctx context.Context, title string, steps []bulkStep, readRate float64, pause time.Duration) error {
	newPause := func(name string, duration time.Duration) Trial {
		return s.newBulkTrial(bulkStep{name, func(ctx context.Context, _ *Server) error { return wait.Sleep(ctx, duration) }}, readRate)
	}
	reference := newPause("no bulk work", s.Duration)
	trials := []Trial{{reference.Name, func(ctx context.Context) (Sample, error) {
		err := runScript(ctx, s.ordex, dropBulkObjects+fmt.Sprintf(paymentSchema, "copied")+fmt.Sprintf(paymentSchema, "imported"))
		if err != nil {
			return Sample{}, err
		}
		return reference.Run(ctx)
	}}}
	for index, step := range steps {
		trials = append(trials, s.newBulkTrial(step, readRate))
		switch title := "after " + step.title; {
		case pause > 0 || readRate > 0 && index == len(steps)-1:
			trials = append(trials, newPause(title, s.OverloadDuration))
		case readRate == 0 && step.title != updateTitle:
			trials = append(trials, newSettlingTrial(title, s.ordex))
		}
	}
	series, err := s.Alternate(ctx, title, trials...)
	if err != nil {
		return err
	}
	for _, measured := range series[1:] {
		s.Report.Add(title, elapsedSeconds, measured)
		if readRate == 0 {
			continue
		}
		s.Report.Add(title, failureCount, measured)
		for _, metric := range []Metric{TailLatency, joinLatency, checkoutLatency} {
			s.Report.Add(title, metric, measured, series[0])
		}
	}
	return nil
}

// newBulkTrial measures exactly the time for which step runs.
func (s *Suite) newBulkTrial(step bulkStep, readRate float64) Trial {
	return Trial{Name: step.title, Run: func(ctx context.Context) (sample Sample, err error) {
		var work errgroup.Group
		var duration time.Duration
		mixContext, stopMix := context.WithCancelCause(ctx)
		defer stopMix(nil)
		startWork := func() {
			work.Go(func() error {
				defer stopMix(errRunEnded)
				defer func(startTime time.Time) { duration = time.Since(startTime) }(time.Now())
				return step.run(ctx, s.ordex)
			})
		}
		if readRate == 0 {
			startWork()
		} else {
			options := s.ordex.getOpenLoopOptions("peak", readRate)
			options.OnMeasurementStart = startWork
			sample, err = s.withDurations(s.Warmup, time.Hour).runMix(mixContext, s.ordex, options)
		}
		err = errors.Join(err, work.Wait())
		sample.Seconds = duration.Seconds()
		return sample, err
	}}
}

// newSettlingTrial measures the time until the server has finished its resolutions, merges and moves.
func newSettlingTrial(name string, server *Server) Trial {
	// Merges begin after --gc-delay.
	const minDuration, idleDuration, idleCoreCount = 13 * time.Second, 2 * time.Second, 0.5
	return Trial{Name: name, Run: func(ctx context.Context) (Sample, error) {
		startTime := time.Now()
		busyTime := startTime.Add(time.Millisecond)
		for meter := (cpuMeter{server: server}); time.Since(startTime) < minDuration || time.Since(busyTime) < idleDuration; {
			meter.start()
			err := wait.Sleep(ctx, idleDuration/4)
			if meter.stop(); err != nil || meter.err != nil {
				return Sample{}, errors.Join(err, meter.err)
			}
			if meter.busyCores > idleCoreCount {
				busyTime = time.Now()
			}
		}
		return Sample{Seconds: busyTime.Sub(startTime).Seconds()}, nil
	}}
}
