# Dense stores

## Problem

Only 14 GB per store had been tried. An import writes files of at most 8 MiB, so a terabyte has about 250,000. `BenchmarkRestart` with 200 GB of sparse files (48,853) showed
9% of a core when idle, and three quarters of the files beyond the descriptor limit, where reads were blocking.

## Changes

These figures are from 4 cores of a busy machine. [Capacity](../../docs/capacity.md#one-dense-store) has the results by size.

| Change | Before | After |
| --- | --- | --- |
| A file beyond the limit is opened with `RESOLVE_CACHED`, submitted to AIO and closed at once. CPU per read in `BenchmarkDescriptorLimit`, three alternating runs; an open file takes 6 to 9 µs. | 111 to 171 µs | 16 to 18 µs |
| File removal, the row limit and repairs no longer visit every file, and the directory is walked less often. Idle CPU, one run each; the four were not measured separately. | 9.1% | 2.5% |
| The first read of a footer follows the file's size instead of taking 64 KiB. Bytes read by a start. | 3.2 GB | 0.7 GB |
| That, and 32 goroutines instead of one per file. Time of a start, four alternating runs. | 6.2 to 7.1 s | 6.2 to 7.5 s |

The guess that the device limits a restart was wrong here: it takes 12 to 13 CPU seconds either way, half of them in the kernel. On a quieter machine the old code took 3.8 s.

## On an idle machine

A later build restarted 30 GB of complete files on 32 idle cores in 355, 373 and 379 ms, each the mean of three restarts. It had 186, 182 and 183 MB resident and 7,367 descriptors,
and used 1.2, 1.4 and 1.35% of a core when idle. The machine had 128 GiB and its page cache was not dropped, so this times the restart of a process, not of a machine.

## Not built

| Option | Why not |
| --- | --- |
| Reading an index at its first use | It is the way to restart a terabyte in seconds, but the read path relies on every index being in memory. Two other replicas serve meanwhile. |
| Larger files from imports | A move or a merge handles whole files. |
