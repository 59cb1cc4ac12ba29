//go:build !linux

package machine

// RequestHugePages has no effect on this system.
func RequestHugePages([]byte) {}

// PopulateHugePage has no effect on this system.
func PopulateHugePage([]byte) {}

func collapseHugePage(uintptr) {}
