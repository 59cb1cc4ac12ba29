"""A cluster whose wall clock a script can step."""
from harness import *

# Go reads the clock through the vDSO that the auxiliary vector names, so this library replaces that entry with an image of itself.
CLOCK_SOURCE = r"""
#include <elf.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
#define OFFSET_NANOSECONDS ((volatile long *)0x200000000000)

int __vdso_clock_gettime(long clock, struct timespec *time) {
    long result;
    __asm__ volatile("syscall" : "=a"(result) : "a"(SYS_clock_gettime), "D"(clock), "S"(time) : "rcx", "r11", "memory");
    if (clock == CLOCK_REALTIME) {
        long nanoseconds = time->tv_sec * 1000000000 + time->tv_nsec + *OFFSET_NANOSECONDS;
        time->tv_sec = nanoseconds / 1000000000, time->tv_nsec = nanoseconds % 1000000000;
    }
    return result;
}

__attribute__((constructor)) static void replace_vdso(int count, char **arguments, char **environment) {
    int offset_file = open(DIRECTORY "/offset", O_RDONLY | O_CLOEXEC), library_file = open(DIRECTORY "/clock.so", O_RDONLY | O_CLOEXEC);
    void *image = mmap(0, lseek(library_file, 0, SEEK_END), PROT_READ | PROT_EXEC, MAP_PRIVATE, library_file, 0);
    if (image == MAP_FAILED || mmap((void *)OFFSET_NANOSECONDS, 8, PROT_READ, MAP_SHARED | MAP_FIXED_NOREPLACE, offset_file, 0) == MAP_FAILED) _exit(2);
    while (*environment++) {}
    for (Elf64_auxv_t *entry = (Elf64_auxv_t *)environment; entry->a_type != AT_NULL; entry++)
        if (entry->a_type == AT_SYSINFO_EHDR) entry->a_un.a_val = (unsigned long)image;
}
"""


class SteppedClockCluster(Cluster):
    """A cluster whose servers share a wall clock that set_clock_offset steps. It needs cc, on Linux for x86-64."""

    def start(self):
        (self.directory / "offset").write_bytes(bytes(8))
        (self.directory / "versions").write_text("LINUX_2.6 { global: __vdso_clock_gettime; local: *; };")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-fno-stack-protector", f'-DDIRECTORY="{self.directory}"', "-Wl,--version-script=versions",
                        "-o", "clock.so", "-xc", "-"], input=CLOCK_SOURCE, text=True, cwd=self.directory, check=True)
        super().start()

    def spawn(self, command, log_path=None, **options):
        return super().spawn(command, log_path, env={**os.environ, "LD_PRELOAD": str(self.directory / "clock.so")}, **options)

    def set_clock_offset(self, offset_seconds):
        with open(self.directory / "offset", "r+b") as file:
            file.write(struct.pack("q", int(offset_seconds * 1e9)))
