package parser

/*
#include <stddef.h>
#include <stdint.h>

int runOnThread(uintptr_t handle, size_t stackBytes);
*/
import "C"

import (
	"runtime/cgo"
	"syscall"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const (
	// stackBytesPerToken bounds the C stack of a parse. Every level of a tree takes a token of its own.
	stackBytesPerToken = 2 << 10
	// stackBytesPerMessage bounds the C stack that the deparser takes for one level of Protocol Buffers messages.
	stackBytesPerMessage = 4 << 10
	// availableStackBytes is what any thread can spare. The smallest default stack of glibc has 2 MiB.
	availableStackBytes = 512 << 10
	stackAlignmentBytes = 1 << 20
)

// runWithStack calls run on a thread whose C stack has at least stackBytes. The C library recurses without a
// check, and an overflow would end the process.
func runWithStack(stackBytes int, run func()) error {
	if stackBytes <= availableStackBytes {
		run()
		return nil
	}
	handle := cgo.NewHandle(run)
	defer handle.Delete()
	alignedBytes := (stackBytes/stackAlignmentBytes + 2) * stackAlignmentBytes
	if code := C.runOnThread(C.uintptr_t(handle), C.size_t(alignedBytes)); code != 0 {
		return sqlerror.Newf(pgerrcode.OutOfMemory, "cannot start a parser thread with %d bytes of stack: %v", alignedBytes, syscall.Errno(code))
	}
	return nil
}

//export runHandle
func runHandle(handle C.uintptr_t) { cgo.Handle(handle).Value().(func())() }
