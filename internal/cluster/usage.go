package cluster

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is the resource use of one or more processes.
type Usage struct {
	// CPUTime is user and system time since the start, including that of children that have exited.
	CPUTime       time.Duration
	ResidentBytes int64
}

// Add returns the sum of u and other.
func (u Usage) Add(other Usage) Usage {
	return Usage{CPUTime: u.CPUTime + other.CPUTime, ResidentBytes: u.ResidentBytes + other.ResidentBytes}
}

// GetUsage reads the resource use of a process from /proc.
func GetUsage(pid int) (Usage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, fmt.Errorf("read the usage of process %d: %w", pid, err)
	}
	stat, err := process.Stat()
	if err != nil {
		return Usage{}, fmt.Errorf("read the usage of process %d: %w", pid, err)
	}
	return convertUsage(stat), nil
}

// GetUsageWithChildren is GetUsage summed over a process and its direct children.
func GetUsageWithChildren(pid int) (Usage, error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return Usage{}, fmt.Errorf("list processes: %w", err)
	}
	var total Usage
	for _, process := range processes {
		// A process that exited since the listing is counted in its parent.
		if stat, err := process.Stat(); err == nil && stat.PPID == pid {
			total = total.Add(convertUsage(stat))
		}
	}
	parent, err := GetUsage(pid)
	return total.Add(parent), err
}

func convertUsage(stat procfs.ProcStat) Usage {
	const clockTick = 10 * time.Millisecond // USER_HZ is 100 on every Linux platform that Go supports
	tickCount := int64(stat.UTime+stat.STime) + int64(stat.CUTime+stat.CSTime)
	return Usage{CPUTime: time.Duration(tickCount) * clockTick, ResidentBytes: int64(stat.ResidentMemory())}
}

// SumUsage returns the resource use of those processes that are running.
func SumUsage(processes []*Process) (Usage, error) {
	var total Usage
	for _, process := range processes {
		usage, err := process.GetUsage()
		if err != nil && process.IsRunning() {
			return total, err
		}
		total = total.Add(usage)
	}
	return total, nil
}
