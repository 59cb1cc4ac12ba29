package cluster

import (
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"
)

// forkMutex is held for reading from a child's fork until its exec.
var forkMutex sync.RWMutex

// Child is one execution of a program that does not outlive the calling process.
type Child struct {
	process *os.Process
	exited  chan struct{}
	state   *os.ProcessState // set before exited is closed
}

// StartChild starts command in its own process group, so that a terminal's SIGINT reaches only
// the supervisor. On Linux the child receives orphanSignal when the supervisor dies.
func StartChild(command *exec.Cmd, orphanSignal syscall.Signal) (*Child, error) {
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	command.SysProcAttr.Setpgid = true
	setParentDeathSignal(command.SysProcAttr, orphanSignal)

	child := &Child{exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The parent-death signal follows the thread that forked, so that thread must stay alive.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		forkMutex.RLock()
		err := command.Start()
		forkMutex.RUnlock()
		child.process = command.Process
		started <- err
		if err == nil {
			_ = command.Wait() // the exit status is in ProcessState
			child.state = command.ProcessState
			close(child.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return child, nil
}

// PID returns the process ID.
func (c *Child) PID() int { return c.process.Pid }

// Exited is closed once the child has exited.
func (c *Child) Exited() <-chan struct{} { return c.exited }

// IsRunning reports whether the child has not exited. A paused child is running.
func (c *Child) IsRunning() bool {
	select {
	case <-c.exited:
		return false
	default:
		return true
	}
}

// Signal sends a signal. It does nothing if the child has exited.
func (c *Child) Signal(signal syscall.Signal) {
	_ = c.process.Signal(signal)
}

// Stop sends signal, sends SIGKILL after timeout, and returns once the child has exited.
func (c *Child) Stop(signal syscall.Signal, timeout time.Duration) {
	c.Signal(signal)
	c.Signal(syscall.SIGCONT)
	select {
	case <-c.exited:
	case <-time.After(timeout):
		c.Signal(syscall.SIGKILL)
		<-c.exited
	}
}
