// Package device reads immutable files past the operating system's cache, in batches.
//
// In a virtual machine a blocking read costs several times the CPU of a read that is submitted with
// many others, because each submission and each wake-up exits to the hypervisor. A Queue therefore takes
// the reads of many requests, submits them with one system call, and reports whole batches as complete.
// On Linux it uses AIO with O_DIRECT, and waits on an eventfd in Go's poller, so that no thread blocks.
// Only the last of many reads signals it; if that one overtakes others, a timer polls for them.
// Reads that the kernel cannot start without blocking are submitted again by another goroutine. On other
// systems, each read blocks a goroutine.
//
// A file must be synced before it is opened, and never written afterwards: io_submit blocks on dirty pages.
// The kernel cannot cancel a read, so a buffer belongs to the queue until its batch is reported.
package device
