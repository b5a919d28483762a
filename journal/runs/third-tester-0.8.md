# A third outside test of 0.8

The tester is a model that wrote none of the product. It had an hour, on four cores of a busy machine, so nothing here is a measure of speed.
It ran the unchanged programs as separate processes, from f3335738 to c0cb14be, and built them again as changes landed.

## What it found

Each find showed at least twice, and not with its trigger left out.

| find | cause | state |
|---|---|---|
| Clean `conformant` frames that were kept for want of the fleet key were not delivered once the nodes had it, until their meters sent again. | No new leader tried them again. | Fixed in 794db745. The script passes. |
| A meter that left `conformant` by the manual's steps gave readings with 8 bytes of tag before them. | Only a meter that was registered as `conformant` had its tag checked. | Fixed in 794db745. The script passes. |
| After that fix, a meter that left `conformant` for readings 8 bytes longer had all of them kept as `key_in_doubt`. | The untagged length looked like a tag that failed, although it was registered. | Fixed in 5f1a4348. The script passes. |
| A `conformant` meter's counter jumps, and its lone clean frame is kept. The frame before it is then repaired, yet the kept one waits, though it is now the very next. The meter's next frame delivers it. | By a reading of the code, only the delivery of a kept frame has the others tried again. | Open. |
| While any node runs 0.7, `meters export` leaves many external ids blank, and does not say so. | A node of 0.7 cannot give them, and no other replica is asked. | Open, and now in the manual. The export of 0.7 had no ids. |

## Faults under load

An earlier tester's [checker](testers/checker.md) recorded what stations, real agents and consumers sent and got, in 21 runs of 8 million reports in all.
It gained `conformant` meters, whose frames it makes itself, collisions at a frame's end, and one more check, which seven runs had. After the load, `report`, `meters export` and `meters worst` must stay the same while each node is killed in turn, and one is rebuilt.

- Nodes were killed, paused, cut off, wiped, and held to a tenth of a core. Disks were slowed and lost power, shards split, and nodes were added, drained and replaced. There were 3 to 10 nodes, three or five replicas, and up to 22,000 reports a second.
- Three runs went from 0.7 node by node, all the way back, forward again and final, with wiped disks on the way.
- No reading was wrong or repeated, and no acknowledged report lacked a verdict.
- Where no meter was erased and no second pass was owed, the delivered and the recovered matched the feeds, and the rescued lay within the record's bounds. The lost were within 3 of the skipped counters. They were equal where no import raised a counter.

Seven runs did not pass:

| what was seen | what it was |
|---|---|
| A node ended with a panic in `frame.signing`. | A bug of 5a86ea19, which its author had just fixed in dc82035c. The seed then passed. |
| One clean `conformant` frame at its meter's next counter gave no reading. | Probably the fourth find. |
| 208 verdicts took up to 13.6 s, while one node had a tenth of a core and another was wiped. | Promise 4 does not cover a starved node that every commit needs. |
| Some repeated reports were dated up to 3 s late by a node that had just been starved. It showed in the run above too. | Not traced. A script that erased meters beside a stuttering node found nothing served afterwards. |
| The figures changed by one reading between two looks. | A kept frame was delivered meanwhile. |
| `FindCopies` lacked a copy whose verdict is `counter_used`. | The checker's error, as before. |
| A fault could not be set up. | The tester's error. |

One lead is not traced. Second passes were often owed for a minute after the load, and once for over three, with 47 owed and two readings in six seconds. The nodes kept refusing their reports, perhaps for want of risk budget in so small a fleet.

## What else held

- **Odd frames.** Four seeds sent 151,000 frames of five profiles and 18 lengths, with FOpts, other ports and every spreading factor. Their copies were collided, cut and lengthened. None was wrong, no clean one was missing, and no node ended. The same script stops a node of the build before dc82035c.
- **Headers.** In two runs, 19,000 `conformant` readings with every flag, whose copies had lost flags and MICs, reached the network server exactly as sent.
- **The network server.** In three runs with faults, one of them from agents of 0.7, no dropped reading counted as delivered. With no forwarder, all 1,450 frames came through an outage, two kills of the agent and a change to 0.7's and back. Of those, 433 came more than once.
- **Earlier scripts** on imports, labels, a restore under load, level 6, the return to 0.7, version 3 and late gateways passed.

## The manual's cut

The tester compared the old and the new text of known issues, security, replication, the station agent and 17 other pages, and looked at the code where it had doubts. One sentence had become false, on a stolen fleet key. Eight conditions or remedies were put back, and no upgrade step had gone.

Not tried: wrong clocks, thin links, `sync`, a fleet of millions, and any real network server or meter.
