package machine

import (
	"syscall"
	"time"
)

// minCPUInterval is many times the resolution of a process's CPU time.
const minCPUInterval = 500 * time.Millisecond

// CPUMeter measures the CPU utilization of this process. The zero value is ready. It is not safe for concurrent use.
type CPUMeter struct {
	measuredAt  time.Time
	cpuTime     time.Duration
	utilization float64
}

// MeasureUtilization returns the fraction of GetCoreCount cores that the process has used since the previous measurement,
// which it repeats within minCPUInterval.
func (m *CPUMeter) MeasureUtilization() float64 {
	var usage syscall.Rusage
	if elapsed := time.Since(m.measuredAt); elapsed >= minCPUInterval && syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		*m = CPUMeter{time.Now(), cpuTime, (cpuTime - m.cpuTime).Seconds() / elapsed.Seconds() / float64(GetCoreCount())}
	}
	return m.utilization
}
