package fleet

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"ordex.invalid/ordex.git/internal/base/wait"
)

const pollInterval, maxPollInterval = 100 * time.Millisecond, time.Second

// detachedProcess is a process that outlives the step that started it. Its value is the path of its .pid
// and .log files, without the extension.
type detachedProcess string

func (d detachedProcess) start(words []string) error {
	if err := os.MkdirAll(filepath.Dir(string(d)), 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(string(d)+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(words[0], words[1:]...)
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return err
	}
	go func() { _ = command.Wait() }()
	return os.WriteFile(string(d)+".pid", []byte(identifyProcess(command.Process.Pid)), 0o644)
}

// identifyProcess returns a text that starts with pid and that no later process with that ID has, or "" if none is running.
func identifyProcess(pid int) string {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return ""
	}
	stat, err := process.Stat()
	if err != nil || stat.State == "Z" && stat.NumThreads <= 1 {
		return ""
	}
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return fmt.Sprintf("%d %d %s", pid, stat.Starttime, bootID)
}

// findPID returns 0 unless the process is running.
func (d detachedProcess) findPID() (pid int) {
	identity, _ := os.ReadFile(string(d) + ".pid")
	if _, err := fmt.Sscan(string(identity), &pid); err != nil || identifyProcess(pid) != string(identity) {
		return 0
	}
	return pid
}

func (d detachedProcess) isRunning() bool { return d.findPID() != 0 }

func (d detachedProcess) sendSignal(signal syscall.Signal) {
	if pid := d.findPID(); pid != 0 {
		_ = syscall.Kill(pid, signal)
	}
}

func (d detachedProcess) waitForExit(ctx context.Context) error {
	// Each poll takes a store's only core for half a millisecond.
	for backoff := wait.NewBackoff(pollInterval, maxPollInterval); d.isRunning(); {
		if backoff.Sleep(ctx) != nil {
			return fmt.Errorf("%s is still running: %s", filepath.Base(string(d)), d.readLastLogLine())
		}
	}
	return nil
}

func (d detachedProcess) stop(ctx context.Context, signal syscall.Signal) error {
	d.sendSignal(signal)
	d.sendSignal(syscall.SIGCONT)
	return d.waitForExit(ctx)
}

func (d detachedProcess) readLastLogLine() string {
	content, _ := os.ReadFile(string(d) + ".log")
	text := strings.TrimSpace(string(content))
	return text[strings.LastIndexAny(text, "\r\n")+1:]
}
