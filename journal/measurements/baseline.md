# The baseline

The tag `baseline` is commit `4132bbe5614a2fd8356e5ba00b4630bbc1add1ae`: the first that passed this run.

- 12 stores, 2 gateways, 2 million orders (8.12 million rows, 2,049 ranges, 12 groups), loaded in 17.3 s.
- The `peak` mix, open loop at 2,000 reads/s for 300 s. One store got SIGKILL at 75 s, and another SIGSTOP from 150 s
  to 225 s. 599,432 reads and 29,951 writes gave no wrong answer and no server error. The machine's load average was
  45 to 108 from other work, so the driver dropped 2,655 requests from its own queue and the latencies mean nothing.
- SIGKILL of all 19 processes under load, then a restart. All 25,565 acknowledged orders were present, in the table
  and in both indexes, and the 16 writes of unknown outcome were atomic.

It has batching of whatever is queued and hedged reads. It has no pacing and no gateway cache, and the store's row cache
is off. To time a later version against it, build both and run `ordex bench reference --reference-binary PATH`.
