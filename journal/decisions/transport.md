# Transport: what a message costs

## Problem

A page should cost tens of microseconds, so the first question was the price of one message between two processes.

## Measurements

One process sends 800 bytes to each of N others and waits for 4,000-byte replies, then sleeps 1 ms. Loopback, on a
shared, nested virtual machine. CPU µs per exchange:

| Program | N | Sender | Receiver |
| --- | --: | --: | --: |
| C, blocking sockets | 1 | 152 | 106 |
| C, blocking sockets | 4 | 90 | 120 |
| C, blocking sockets | 32 | 42 | 100 |
| This transport | 4 | 213 to 230 | 173 to 209 |
| This transport | 32 | 117 to 128 | 183 to 219 |
| This transport, sender on one thread | 32 | 49 | 146 |

The guess had been about 10 µs. `perf` put half of the time in the two kernel functions that follow a wake-up, and no function of the
TCP stack above 1%. So waking a process is the cost, C pays half as much as Go, and the only large lever is to send less often
(`pacing.md`).

## Choices

- No writer goroutine. Whoever flushes does a non-blocking write, since a hand-off is another wake-up.
- The reader stays inside one `RawConn.Read` and treats a short read as "drained", which saves the read that returns `EAGAIN`.
  The price: a FIN that arrives with the last data is noticed only at the next write or ping.
- Buffers come from a pool and are held only while bytes are in transit.
- Liveness counts monitor ticks, not clock time, so a process that was paused does not blame its peers.

These were designed in from the start and not measured alone. One shared `epoll` loop for all store connections was planned and not
built: with pacing, receiving replies is 2% of a gateway's CPU on `peak` at 12 stores, and 8% on `newest` at 96.

## TLS

`newest` on 12 stores, 256 clients, hot cache off, CPU µs per query over all processes, four alternated runs:

| Encrypted | Runs | Mean |
| --- | --- | --: |
| Nothing | 129, 128, 122, 124 | 126 |
| Between nodes | 135, 141, 141, 133 | 138 (+9%) |
| Between nodes, and to clients | 152, 137, 144, 147 | 145 (+15%) |
