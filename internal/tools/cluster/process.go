package cluster

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Role is the subcommand that a process runs.
type Role string

// The roles, in the order in which they start.
const (
	RoleMeta    Role = "meta"
	RoleStore   Role = "store"
	RoleGateway Role = "gateway"
)

// drainTimeout bounds the time between SIGTERM and SIGKILL.
const drainTimeout = 15 * time.Second

// ProcessInfo describes a process in cluster.json.
type ProcessInfo struct {
	Role Role   `json:"role"`
	Name string `json:"name"`
	// PID is the ID of the first execution. Process.GetPID follows restarts.
	PID           int      `json:"pid"`
	Zone          string   `json:"zone"`
	Address       string   `json:"address"`
	HTTPAddress   string   `json:"http_address"`
	DataDirectory string   `json:"data_dir,omitempty"`
	LogPath       string   `json:"log_path"`
	Command       []string `json:"command"`
}

// Process is a node that can be stopped and started again on the same addresses and directory.
// Its methods are safe for concurrent use.
type Process struct {
	ProcessInfo

	mutex         sync.Mutex
	child         *Child
	stopRequested bool
}

// Start runs the process's command. It does nothing if the process is running.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.child != nil && p.child.IsRunning() {
		return nil
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	defer logFile.Close()
	command := exec.Command(p.Command[0], p.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	child, err := StartChild(command, syscall.SIGKILL)
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.child, p.stopRequested = child, false
	return nil
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() { p.stop(syscall.SIGKILL) }

// Terminate sends SIGTERM and waits until the process has drained and exited.
func (p *Process) Terminate() { p.stop(syscall.SIGTERM) }

// RequestTermination sends SIGTERM and does not wait.
func (p *Process) RequestTermination() {
	if child := p.expectExit(); child != nil {
		child.Signal(syscall.SIGTERM)
	}
}

// Pause sends SIGSTOP.
func (p *Process) Pause() { p.getChild().Signal(syscall.SIGSTOP) }

// WaitUntilPaused waits until every thread has stopped after Pause, or the process has exited.
func (p *Process) WaitUntilPaused(ctx context.Context) error {
	isActive := func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State != "T"
	}
	for p.IsRunning() {
		if threads, err := procfs.AllThreads(p.GetPID()); err == nil && !slices.ContainsFunc(threads, isActive) {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("wait until %s is paused: %w", p.Name, ctx.Err())
		}
		time.Sleep(time.Millisecond)
	}
	return nil
}

// Resume sends SIGCONT.
func (p *Process) Resume() { p.getChild().Signal(syscall.SIGCONT) }

// IsRunning reports whether the process is alive. A paused process is alive.
func (p *Process) IsRunning() bool { return p.getChild().IsRunning() }

// Exited is closed once the current execution has exited.
func (p *Process) Exited() <-chan struct{} { return p.getChild().Exited() }

// GetPID returns the process ID of the latest execution.
func (p *Process) GetPID() int { return p.getChild().PID() }

// GetUsage returns the resource use of the current execution.
func (p *Process) GetUsage() (Usage, error) { return GetUsage(p.GetPID()) }

// GetExitCode returns the exit status of the latest execution, or -1 if it is running or a signal ended it.
func (p *Process) GetExitCode() int {
	if child := p.getChild(); child != nil && !child.IsRunning() {
		return child.state.ExitCode()
	}
	return -1
}

// WasRemoved reports whether the process is a store that exited because it has been decommissioned.
func (p *Process) WasRemoved() bool {
	return p.GetExitCode() == 1 && strings.HasSuffix(ReadLogExcerpt(p.LogPath), "to join as a new store")
}

// GetCrashError describes a panic, or an exit that nobody asked for, and is nil otherwise.
func (p *Process) GetCrashError() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.child == nil || p.child.IsRunning() {
		return nil
	}
	const panicExitCode = 2
	if p.stopRequested && p.child.state.ExitCode() != panicExitCode {
		return nil
	}
	return fmt.Errorf("%s exited (%s); from %s:\n%s", p.Name, p.child.state, p.LogPath, ReadLogExcerpt(p.LogPath))
}

func (p *Process) stop(signal syscall.Signal) {
	if child := p.expectExit(); child != nil {
		child.Stop(signal, drainTimeout)
	}
}

// expectExit returns the running child, if any, whose exit then does not count as a crash.
func (p *Process) expectExit() *Child {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.child == nil || !p.child.IsRunning() {
		return nil
	}
	p.stopRequested = true
	return p.child
}

func (p *Process) getChild() *Child {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.child
}

// ReadLogExcerpt returns the start of the last Go crash report in a log file, or else its last lines.
func ReadLogExcerpt(path string) string {
	const excerptBytes = 3000
	content, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	start := max(bytes.LastIndex(content, []byte("\npanic: ")), bytes.LastIndex(content, []byte("\nfatal error: ")))
	if start < 0 {
		start = max(0, len(content)-excerptBytes/3)
		start = bytes.LastIndexByte(content[:start], '\n') + 1
	}
	return string(bytes.TrimSpace(content[start:min(len(content), start+excerptBytes)]))
}
