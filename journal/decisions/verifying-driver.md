# Verifying every answer without storing the data

**Problem.** A throughput figure means nothing unless the answers are right. The driver has to check every page at a
billion rows, from several machines, while those same drivers write, and at a small fraction of the server's CPU.

## Generating the data

A page needs "this customer's orders in time order", a row needs "this order's customer, seller and time", and the
seller's list must follow the same times. These options were reasoned through, and only the last was built:

| Option | Why not |
| --- | --- |
| Keep the rows in the driver, or ask a second database | 250 million orders do not fit, and a reference server would be the bottleneck. |
| A permutation from (customer, rank) to order ID, with times derived from the rank | It answers one of the two lists. A second, independent permutation for sellers gives each order two different times. |
| Time divided into a few rounds, with fixed shares per owner in each | Listing the newest orders means sorting a whole round's shares: about 200,000 for the largest seller. |
| Order ID equal to the position in time | A customer's newest 50 of 500 orders would all lie in the last tenth of the key space, which understates the fan-out. |
| **One time line, dealt to owners round-robin within eight size classes** | Chosen. An order's round is its rank for its owner, so both directions are a few multiplications. |

The classes hold equal shares of the orders, with 52 to 2,500 orders per customer. A geometric series of sizes would be
closer to real shops, but half of the customers would then have 25 orders and `newest` would fetch 37 rows on average
instead of 50. A test confirms that a page's 50 keys fall into 39.5 of 100 equal ranges, as uniform keys do.

## Writes

Drivers cannot share a model of the writes, and a later run knows nothing of an earlier one. So writes are restricted
until a stateless check is nearly exact:

- A checkout's ID is its time in microseconds, and its customer, seller and products are Zipf draws from a hash of that
  ID. Each shard uses its own residue modulo the shard count, so IDs ascend without coordination and never tie.
- A changed `created_at` always moves above all initial orders. An order that is absent at its rank must therefore
  have appeared earlier on the same page, which is exactly what breaks if a scan mixes two snapshots.
- Only checkouts are deleted. Deleting initial orders would exhaust the hot customers' deletable ones within seconds,
  after which deletes would affect no rows and cost less than real ones.

What that cannot show, a missing or stale write, is checked against the driver's own acknowledged writes. A trigger that
makes PostgreSQL acknowledge updates and discard them is caught by this check alone.

## Cost

Measured on a shared 32-core AMD EPYC VM.

| Work | Cost |
| --- | --- |
| Compute one order from its ID, with its address | 121 ns |
| Encode the request, decode and verify a 50-row page, no system calls (`BenchmarkNewestPage`, three runs) | 8.8, 10.7 and 11.1 µs, no allocation |
| `newest` against PostgreSQL, driver confined to 2 busy cores, 64 connections (two runs) | 26 to 28 µs user, 37 to 38 µs system |
| The same with 16 connections, free to use all 32 mostly idle cores | 56 to 73 µs user, 300 to 530 µs system |

The last row was a surprise, and first looked like a fault in the driver. It is the price of waking idle virtual CPUs
on that machine, and it fell to 72 µs of system time with `GOMAXPROCS=1`. It applies to servers as much as to the driver, so
CPU comparisons confine both to cores that they keep busy.

## Wrong guesses

- Local ports were drawn from 10,000 to 32,767 to stay below the ephemeral range. On machines where that range starts
  at 16,384, 12 of 240 clusters failed with "address already in use". The bound is now read from the kernel.
