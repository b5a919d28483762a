# A cheaper load, crowded addresses, and runs that follow each other

## The problem

To show that a report has become twice as cheap, 32 cores must offer about 900,000 reports a second to three nodes of 4 cores.
The [player](load-generator.md) took 12 to 15 µs for each, which is 11 to 14 of the other 20 cores, in the same last-level cache as the nodes.

This is where its time went in a storm, at 500 reports a second from each station. Generating the log is left out, since that had run ahead of the eight seconds that `perf` saw.

| work | share of 12.9 µs | must it be live? |
|---|---|---|
| The auditor: transmissions, offers, receipts, readings and verdicts | 29% | No |
| Decoding both feeds | 10% | No |
| Encoding frames, and sorting copies by time | 13% | No |
| The stations' clients: queueing, sending and receipts | 35% | Yes |
| The scheduler, the feeds' sockets, the collector and the rest | 13% | Mostly |

The first guess was to tune the auditor. But its time is cache misses behind locks, spread over five kinds of event, and all of it is under a third.

## Options

| design | cost during the load | why not |
|---|---|---|
| A second player, with every message encoded beforehand and no client | 1.3 to 2.3 µs, in an earlier trial | It offers no refused report again, survives no killed node and measures no waits. Mending that copies the client, whose answer to refusals is part of what an overload tests |
| Read one shard live, and the other feeds afterwards | Not built | The nodes would not serve their feeds during the load, and the main figure's 10 s would be known only to 2 s |
| Put the feeds' bytes in a file | Not built | That is about 200 MB a second on the disk whose syncs are being timed |
| **Keep the one player, and move what need not be live** | **4.7 to 5.0 µs** | |

With `--tape`, the schedule encodes the log until a third of the memory is full. During the load, each offer, receipt and undecoded batch of a feed goes on a tape with its time.
The auditor gets them once the stations are done, or once the tape is seven eighths full, in cuts of 20 ms: offers first, then answers, then feeds. Without a tape the same code runs at once, so there is one audit.

The timeline and the test of whether anything is still owed are on the tape too, each with the nodes' CPU as of that time. Otherwise the nodes would be charged for idling, and for second passes, while the audit caught up.

## What each change gains

The player had one core of a shared EPYC virtual machine, and three nodes of release 0.7 had two others. Each cell lists its runs, which were taken in turn.
The old player's figure includes its wait at the end, and the new one's stops at the last offer.

| player's µs a report | before | records decoded into reused structs | and the tape |
|---|---|---|---|
| 83,000 a second, undamaged, from 160 stations | 11.8, 11.9, 11.4 | 10.5, 11.4, 10.3 | **4.7, 5.0, 4.7** |
| How late it was at p99, in ms | 38, 47, 38 | 21, 134, 15 | 4, 4, 4 |
| A storm with noise, 39,000 a second from 80 stations | 14.8 | 13.8 | 6.9 |
| The same, 24,000 a second from 48 stations | 14.6, 14.9, 14.1 | 12.9, 13.3, 11.5 | 7.9, 8.2, 7.6 |
| Its share recovered, % | 98.9, 99.0, 98.8 | 98.9, 98.9, 98.9 | 98.9, 99.0, 98.9 |
| Its delivery at p99, ms | 214, 208, 262 | 218, 226, 204 | 222, 230, 208 |
| Its nodes' µs a report | 83, 81, 82 | 81, 84, 81 | 79, 83, 82 |
| A storm, 15,000 a second from 300 stations | 34 | 32 | 23 |

In the row at 39,000 the nodes were at their limit, and the three runs recovered 97.8%, 97.5% and 94.7%. The rows below it were run to see whether the tape changes what is measured, and it did not.

A tape that overflows costs a little more than none: 12.6 µs against 11.2, with 60 MB for 20 s. A run of 2.5M reports with a tape of 1.2 GB peaked at 2.0 GB, and with 300 MB at 1.5 GB, of which the auditor has a good part.

The gain is least where stations are quiet, as in the last row, because there the cost is in messages and wake-ups. What is left at 39,000 a second is the real client (56%), the scheduler (13%) and the feeds' bytes (18%).
The client's `Offer` alone takes 23%, mostly for cache misses in its map and its pending reports. At 5 µs, 900,000 reports a second would take 4.5 cores. These runs had three cores, so that is an extrapolation.

## Crowded addresses

A fleet of 270M has eight meters at each address, and noise always meets a crowd. `--crowd 8` divides the fleet's addresses, and those that noise shows, so that a small fleet does the same.
An earlier trial gave the nodes decoy rows instead, which needs a changed program, and so cannot time a release.

These are release 0.7's nodes, with 600,000 meters, 25% noise and 16,000 reports a second, on three cores that they shared with the player.

| | no crowd | eight at each address | ratio |
|---|---|---|---|
| Nodes' µs a report | 123, 123, 143 | 178, 170, 181 | 1.45, 1.38, 1.26 |
| Recovered, % | 99.1, 99.1, 98.9 | 98.9, 99.0, 98.8 | |
| The decoys, at 45,000 a second on another machine | 52 to 60 | 80, 81 | About 1.4 |

The ratio and the loss of recovery agree with the decoys'. The extra 38 to 55 µs is more than their 33, as every cost is at this low rate.

Two things differ from a real 270M. Damage to an address's high bits leads to no meter, which flatters the nodes a little. And shards take a fleet of under 524,288 meters for sparse, whatever its addresses, so `sim run` refuses a crowd there.

## Runs that follow each other

A second pass can deliver a reading long after its run, and the next run's auditor called that wrong. So each run waited, for up to 15 minutes, until no pass was owed.

A scenario's payload depends only on the meter and its turn, and the roster says how many turns have been used. The auditor now finds the turn from the counter, and compares the payload.
The roster also counts the runs, since they all used the same report ids, and a late verdict would have been taken for one on a new report.

Three runs in a row on one cluster, the first of them overloaded, ended after 28, 50 and 71 s with clean audits. The second checked 48 earlier readings, and the third 31.

This is weaker in one way. A recovered reading that both runs get is not seen as a duplicate, though a clean one is. Keeping each run's deliveries in a file would close that, but a run on another machine would lack the file.
