package machine

import "golang.org/x/sys/unix"

// requestHugePages has no effect on a kernel without transparent huge pages.
func requestHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
