package machine

import "golang.org/x/sys/unix"

// RequestHugePages has no effect on a kernel without transparent huge pages.
func RequestHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// PopulateHugePage makes a result of ListHugePages resident, as one page if the kernel can. It keeps the contents,
// which may be in use. A failure leaves ordinary page faults.
func PopulateHugePage(page []byte) {
	// MADV_COLLAPSE skips a range without any resident page.
	_ = unix.Madvise(page[:unix.Getpagesize()], unix.MADV_POPULATE_WRITE)
	_ = unix.Madvise(page, unix.MADV_COLLAPSE)
	_ = unix.Madvise(page, unix.MADV_POPULATE_WRITE)
}

// collapseHugePage replaces the resident pages from an aligned address on by a huge page with the same contents. It has no effect
// on addresses that are not mapped.
func collapseHugePage(address uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, HugePageBytes, unix.MADV_HUGEPAGE)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, HugePageBytes, unix.MADV_COLLAPSE)
}
