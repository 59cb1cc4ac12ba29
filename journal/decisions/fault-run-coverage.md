# What the fault runs missed

Independent testers found outages from blocked disks, crashes from damaged index blocks, and an import that lost rows. `ordex chaos` could reach none of them.

| Gap | Change | Evidence |
| --- | --- | --- |
| No disk blocked | The file system of `--drop-unsynced-writes` waits in each sync while a file named by the process ID exists. That needs no privileges, and a restart ends it. | Alone, a blocked store interrupted writes for 9.2 to 10.5 s, and meta's leader for 4.7 to 5.3 s. |
| A random offset nearly always hit a data block | The kind of block is drawn first. Tables are also truncated and removed. | Data, index, filter, range deletion, properties, metaindex and footer were each hit. In one campaign 28 of 37 attempts found no table: the faulty disk can be meta's. |
| No run used the production sync | `--production-sync`, also in CI | Four of four runs passed. |
| Two seals of an import never overlapped | `overlap_import_seals` | With the old bug planted, the first seed published 999 of 1,200 rows. The first version never reached its trigger, since it called the procedure with SELECT. |
| The outage tests ran apart from the campaign, for fear of starvation | They run together again. | One run at a load average above 100 on 32 shared cores: all recovered within 52 s of the 2 minutes. |

38 runs with new seeds found no violation: 18 with all faults, 16 with mostly disk faults, and the four above. Ten of the 18 had no limit on the outage, since the machine was overloaded.
The other eight preceded the repair of `overlap_import_seals`.
