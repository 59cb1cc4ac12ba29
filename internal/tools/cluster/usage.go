package cluster

import (
	"cmp"
	"errors"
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
	stat, err := readStat(pid)
	return convertUsage(stat), err
}

func readStat(pid int) (stat procfs.ProcStat, err error) {
	process, err := procfs.NewProc(pid)
	if err == nil {
		stat, err = process.Stat()
	}
	if err != nil {
		return stat, fmt.Errorf("read the usage of process %d: %w", pid, err)
	}
	return stat, nil
}

// GetUsageWithChildren is GetUsage summed over a process and its direct children. A child's time moves
// to its parent when it exits, so a pass during which one did could count it twice, and is repeated.
func GetUsageWithChildren(pid int) (Usage, error) {
	const maxPassCount = 100
	before, err := readStat(pid)
	for passCount := 0; err == nil && passCount < maxPassCount; passCount++ {
		children, listError := sumChildUsage(pid)
		after, statError := readStat(pid)
		err = errors.Join(listError, statError)
		if err == nil && after.CUTime == before.CUTime && after.CSTime == before.CSTime {
			return children.Add(convertUsage(after)), nil
		}
		before = after
	}
	return Usage{}, cmp.Or(err, fmt.Errorf("children of process %d exited during each of %d readings of its usage", pid, maxPassCount))
}

func sumChildUsage(pid int) (total Usage, err error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return total, fmt.Errorf("list processes: %w", err)
	}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PPID == pid {
			total = total.Add(convertUsage(stat))
		}
	}
	return total, nil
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
