package machine

import (
	"fmt"
	"os"
)

// GetResidentBytes returns the resident size of this process, or 0 on a system without /proc.
func GetResidentBytes() int64 {
	var totalPageCount, residentPageCount int64
	content, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(content), &totalPageCount, &residentPageCount)
	return residentPageCount * int64(os.Getpagesize())
}
