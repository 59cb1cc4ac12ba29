# Where replicas go

## Problem

The number of groups and their stores decide how many rounds a transaction costs, how many peers a store
exchanges heartbeats with, how much one repair copies, and how many triples of failures lose data.

## Options

The counts are arithmetic, checked by the planner's tests.

| Option at 300 stores | Groups | Copysets | Peers of a store | Share of a store per replica |
| --- | --: | --: | --: | --: |
| Random stores, four groups per store | 1,200 | about 1,200 | about 23 | 1/12 |
| One fixed copyset per store | 1,200 | 100 | 2 | 1/12 |
| Three groups per copyset (chosen) | 1,200 | 400 | 8 | 1/12 |

With one fixed copyset, the reads of a dead store all fall on two others, and its repair has one sender.
Small clusters do get that layout, with one group per store (12 stores: 12 groups on 4 copysets), since fewer groups mean
fewer entries per transaction. One group per copyset would be cheaper still, but three stores would then have no second
group to move ranges to, and an added store could only take a whole store's data.

The first version gave each store of a copyset one of its three leaders. That balances the wrong thing: every replica
applies and serves reads, so a leader has little extra work, while three leaders mean three rounds
(`replication-rounds.md`). Leaders are now balanced by copyset.

## Repair without storms

- A zone that returns does so store by store. A plain timeout would copy the late stores' replicas to the early
  ones. So the delay is 15 times as long while most of a zone is silent, and for one normal delay afterwards.
- A new store at an old store's address proves that the old disk is gone, so that repair starts at once.
- A new meta leader inspects a group only after one of its stores has reported it leaderless.

With the real code on a simulated clock (1 ms network, no data), 300 stores created 1,200 groups in 1.2 s, recovered from
a full restart in 0.9 s, and repaired 10 lost stores in 2.2 s beyond the delay (`TestFleetRecovers -fleet-stores 300`).
One idle planning round for 1,000 stores and 4,000 groups took 7 ms on a loaded machine; it runs twice a second.

## Groups sized by their data

With one group per store, a lost store among 30 had three replicas and one sender. The count now reaches four per store at 28
stores instead of 200. A large replica goes to an idle store rather than the emptiest, so an emptied store's twelve replicas are
rebuilt at once on ten receivers. Balancing later copies them back, which doubles the bytes but not the time without redundancy.

The first rule for data doubled the groups above a mean of 2 GiB. It was wrong: after an import of 13 GB per store on six stores,
6 groups became 24, three quarters of the data began to move, and pages had a p99 of 290 ms. Six stores have one receiver per zone,
so no repair could have gained from it. The threshold is now 16 GiB.
