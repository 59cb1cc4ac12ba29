#include <errno.h>
#include <pthread.h>
#include <sys/mman.h>

#include "_cgo_export.h"

static void *callGo(void *handle) {
	runHandle((uintptr_t)handle);
	return NULL;
}

// runOnThread calls runHandle on a new thread with stackBytes of stack, and returns an error number.
// Only the pages that the thread touches take memory, and only until it ends.
int runOnThread(uintptr_t handle, size_t stackBytes) {
	void *stack = mmap(NULL, stackBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
	if (stack == MAP_FAILED) {
		return errno;
	}
	pthread_attr_t attributes;
	pthread_attr_init(&attributes);
	pthread_attr_setstack(&attributes, stack, stackBytes);
	pthread_t thread;
	int result = pthread_create(&thread, &attributes, callGo, (void *)handle);
	if (result == 0) {
		pthread_join(thread, NULL);
	}
	pthread_attr_destroy(&attributes);
	munmap(stack, stackBytes);
	return result;
}
