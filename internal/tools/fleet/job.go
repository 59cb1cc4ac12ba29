package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const jobPrefix = "job-"

// Job is a long step of one host.
type Job struct {
	// Name is the same on all hosts.
	Name string
	// isRepeatable marks a check, whose earlier success says nothing about the present.
	isRepeatable bool
	// run fills the record. It is nil if the host has no part in the step.
	run func(context.Context, *Record) error
}

func (h *Host) getRecordPath(jobName string) string {
	return filepath.Join(h.OutputDirectory, fmt.Sprintf("%s.%d%s", jobName, h.Index, recordExtension))
}

// readOutcome returns the error that a job has recorded, or that it has left no record.
func (h *Host) readOutcome(jobName string) error {
	records, err := ReadRecords([]string{h.getRecordPath(jobName)})
	if err != nil {
		return fmt.Errorf("%s ended without a record: %s", jobName, h.getDetached(jobPrefix+jobName).readLastLogLine())
	}
	if records[0].Error != "" {
		return fmt.Errorf("%s failed: %s", jobName, records[0].Error)
	}
	return nil
}

// StartJob executes ordex with arguments, which must lead to RunJob, unless the job is running or has succeeded.
func (h *Host) StartJob(job Job, arguments []string) error {
	detached := h.getDetached(jobPrefix + job.Name)
	if job.run == nil || detached.isRunning() || !job.isRepeatable && h.readOutcome(job.Name) == nil {
		return nil
	}
	// Two drivers of one shard would take each other's writes for wrong answers, and spoil the write logs.
	for _, name := range h.listDetachedNames() {
		if other, isJob := strings.CutPrefix(name, jobPrefix); isJob && h.getDetached(name).isRunning() {
			return fmt.Errorf("cannot start %s while %s is running", job.Name, other)
		}
	}
	return detached.start(append([]string{h.Binary}, arguments...))
}

// RunJob performs a job in this process, and writes its record.
func (h *Host) RunJob(ctx context.Context, job Job) error {
	record := &Record{Job: job.Name, HostIndex: h.Index, StartTime: time.Now(), EndTime: time.Now(), Error: "it was interrupted or is still running"}
	// A repetition must not hide a failure.
	if earlier, err := ReadRecords([]string{h.getRecordPath(job.Name)}); err == nil {
		record.EarlierErrors = slices.DeleteFunc(append(earlier[0].EarlierErrors, earlier[0].Error), func(message string) bool { return message == "" })
	}
	if job.isRepeatable {
		if err := record.writeFile(h.getRecordPath(job.Name)); err != nil {
			return err
		}
	}
	record.Error = ""
	err := errors.Join(job.run(ctx, record), ctx.Err())
	record.EndTime = time.Now()
	if err != nil {
		record.Error = err.Error()
	}
	return errors.Join(err, record.writeFile(h.getRecordPath(job.Name)))
}

// WaitForJobs waits for the jobs that no earlier call has seen end, and prints their outcomes.
func (h *Host) WaitForJobs(ctx context.Context, output io.Writer) (failures error) {
	for _, name := range h.listDetachedNames() {
		jobName, isJob := strings.CutPrefix(name, jobPrefix)
		if !isJob {
			continue
		}
		detached := h.getDetached(name)
		err := detached.waitForExit(ctx)
		if err == nil {
			// Another waiter may have removed the file.
			err = errors.Join(h.readOutcome(jobName), os.RemoveAll(string(detached)+".pid"))
		}
		if err == nil {
			fmt.Fprintf(output, "%s is done. %s\n", jobName, detached.readLastLogLine())
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
