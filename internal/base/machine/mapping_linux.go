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
