# Competing plans

## Problem

Of 90 ordinary order-history queries on 2 million orders, 11 took over 100 times PostgreSQL's time. Most had a `LIMIT` and a choice between an
index with the order and an index with a filter. Estimates cannot settle that: held orders are rare but all new, and one customer may have a
tenth of all orders. 100 [shop queries](../../internal/testing/benchmark/shopqueries/queries.sql) were committed before any change.

## Options

| Option | Assessment |
| --- | --- |
| Better statistics | Done too, but they are stale after a load, and say nothing about where in an index the matches lie. |
| Abandon a plan after N keys, and restart with the next and twice the limit | Not built. Every restart repeats work, and its round trips are sequential. |
| Count the matches of each index first | Not built. It adds a round trip to every page, and cannot measure a join. |
| Run several plans side by side under growing key limits, holding their rows back | Chosen. Nothing is repeated, and a page that ends within the head start pays nothing. |

Competitors are chosen by dominance, not by cost, since cost is what cannot be trusted: a plan is left out only if another narrows its first read
by the same columns and gives as much of the order.

## Measurements

Times are from single runs on a machine with three to four times more runnable threads than cores. They show orders of magnitude.

| State | Geometric mean of the 100 queries' latency, over PostgreSQL's |
| --- | --: |
| Before, with four queries cut off at 6 s (PostgreSQL 15) | 1.57 |
| Competing plans, plans by value, and the rewrites (PostgreSQL 15) | 0.57 |
| Expressions and top N at the stores, ranges scanned in parallel (PostgreSQL 18) | 0.47 |

62 further queries, written afterwards, gave 0.75 in their first run. They led to merge joins (an anti-join of 2 million rows: 5.5 s to 1.0 s), merged
unions (over 6 s to 0.4 ms), and a table scan as a competitor of fetches (5.4 s to 1.2 s).

About ten of the 100 take over 10 ms and over three times PostgreSQL's time. Most fetch tens of thousands of rows by primary key, which costs a
microsecond each in one goroutine of the gateway, where PostgreSQL uses three workers. The others pay for a competitor that loses.

The generator of `internal/testing/regret` counts keys, so load does not affect it much. Its target is 4 times the best candidate's keys plus 1,000.

| Change | Pages that miss the target |
| --- | --- |
| Limits checked between requests only | 36 of 300 |
| Stores stop at a number of examined keys | 11 of 300 |
| Duplicate ordered scans dropped, reserved keys returned | 12 of 1,000, and with other seeds 30 of 2,000, 12 of them by over a factor of 2 |
| A subquery's own indexes count in dominance (e255b97, new seeds) | 129 of 10,002, 22 of them by over a factor of 2 |
| Up to eight plans with shares by match rate, and a penalty for Cartesian products (2f00984, new seeds) | 71 of 10,000, 3 of them by over a factor of 2 |

Most of those 22 had lost a child table's ordered scan to the limit of four plans, or had a Cartesian product that looked cheap. Equal shares among
more than four plans cannot meet the target, so the plans that find the most rows per key now get more. The variants ran on 1,456 pages that included the 22:

| Variant, each with the penalty for products | Ratio to the best over 4 | Over 8 | Worst |
| --- | --: | --: | --: |
| Four plans, equal shares | 28 | 16 | 173 |
| Eight plans: two leaders, and one share for all others | 17 | 1 | 11.6 |
| And a table scan beside an ordered scan that fetches each row | 16 | 1 | 11.7 |
| And 0.6 shares for the others | 15 | 1 | 10.4 |
| And slices of a sixth, not a quarter | 17 | 1 | 11.9 |

The shares hardly matter. Most remaining misses have no match to tell the plans apart, so in that case all get equal, smaller slices.

On an idle machine, with three runs each, five of the first 98 shop queries then took over 10 ms and over three times PostgreSQL's time (3.2 to 4.5).
That run was cut off before its last two queries, so it has no geometric mean.

## Shares by progress

No order of turns among five plans stays within 4 times the best unless it knows how far each has to go. So each plan probes both ends of its span,
and interpolates its position. That gives a predicted cost and a minimum. The leader gets at most 2.4 times any other's minimum, and limits grow
by half, which bounds two plans at about 3.9 times the best if the minimum is right. Each row has fresh seeds:

| Variant | Pages that miss the target |
| --- | --- |
| Before (3,717 keys per page) | 33 of 5,000 |
| Shares by prediction alone | 18 of 6,000 |
| A bound on the lead, with keys reserved by tasks counted as spent | 53 of 6,000 |
| Without those keys | 8 of 6,000 |
| Merged scans measured, and read-ahead left out of the minimum (6b13ccb, seeds from 700000) | 10 of 10,000 |
| One request limited to a third of the keys so far, and dominance by exact spans (seeds from 800000; 2,725 keys per page) | 8 of 10,000 |

The worst of the last eight reads 1.27 times the bound (6,053 keys for 945).

## Wrong guesses

- **The preferred plan should get a larger share.** Each of its keys is wasted when it is wrong, which is the case that the bound is about. Reverted.
- **A limit on rows limits keys.** A store filter that keeps nothing reads a whole range for one request.
- **1,000 generated pages are enough.** Their misses were all near the target. The next 2,000 had pages that read 20,000 keys for 1: a subquery read in the
  page's order was taken to dominate the same subquery read by its filter.
- **Competitors should start together.** A scan with a sort cannot win before it has read its table. Started at once, it added 149,000 keys to
  a page that needed 66,000. It now waits until the others have read an eighth of its table.
- **Every `LIMIT` is a page.** No plan for the ten best sellers can stop early, so two of them doubled the keys.

## Left as it is

The bound does not hold by construction for three or more plans of similar cost, and competitors within competitors multiply their factors.
The progress of a union is unknown. Plans with the same driver but another join order do not compete.
