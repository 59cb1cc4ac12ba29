"""docs/backup.md: a time that the clock has passed twice is refused.

The cluster is idle. Its clock steps forward by 5 s, a time is noted from the system clock, and all meta members are killed at once.
The clock is set back, the members restart, and a row is inserted.
Expected: a read at the noted time lacks the row, or gets 72000.
Actual: it has the row, since no process of the cluster has read the clock between the two steps.
--control takes the time from now(). The script depends on timing, and needs cc.
"""
import datetime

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


with SteppedClockCluster(gateway_count=1, flags=["--meta-flag=--history-retention=1h"]) as cluster:
    writer, reader, members = cluster.connect(), cluster.connect(), cluster.get_names("meta")
    writer.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    for row_count in range(3):
        time.sleep(2)
        cluster.set_clock_offset(5)
        noted_time = datetime.datetime.fromtimestamp(time.time() + 5, datetime.UTC).isoformat()
        if IS_CONTROL:
            noted_time, = writer.execute("SELECT now()::text").fetchone()
        for name in members:
            cluster.send_signal(name, signal.SIGKILL)
        cluster.set_clock_offset(0)
        for name in members:
            cluster.restart(name)
        writer.execute(f"INSERT INTO orders VALUES ({row_count})")
        wait_until(lambda: writer.execute("SELECT now() > %s::timestamptz + interval '1 s'", [noted_time]).fetchone()[0], 30, "the noted time")
        outcome = get_outcome(reader, f"SET ordex.read_time = '{noted_time}'")
        if outcome == "SET":
            outcome = get_outcome(reader, "SELECT count(*) FROM orders")
        if outcome not in ([(row_count,)], "ERROR 72000"):
            break
assert isinstance(outcome, list) or outcome == "ERROR 72000", outcome
finish(outcome in ([(row_count,)], "ERROR 72000"), f"the read gave {outcome}, expected {row_count} rows or 72000")
