package machine

import "golang.org/x/sys/unix"

// RequestHugePages has no effect on a kernel without transparent huge pages.
func RequestHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
