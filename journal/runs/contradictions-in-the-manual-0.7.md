# Where the manual contradicted itself

A model listed the manual's promises in three parts, and with them 45 places where two pages disagree. Another model went through those, by reading the pages and in a few cases the code. It ran nothing for them.

## Corrected

| the two claims | outcome |
|---|---|
| An offset is never given to another record, but two histories may share offsets (KD1) | An offset belongs to its history, which api.md now says at once. Reuse within one is the known issue `loss-keeps-replaced-entries`. |
| The network server is the only target that gets a reading again (KD5) | forward.md names `--discards-repeats` too. |
| Every single call works on any node (KD6) | `FindCopies` and `FindReadable` need a node that holds the shard. api.md and the service's comment say so. |
| `FindCopies` cannot find a copy with a damaged address (KD7) | It can, with `AnyShard`. |
| The agent keeps every report, but a full spool gives some up (KD8) | station.md's first lines link to that. No program can keep more than its disk holds. |
| A join is never late, but is repeated to a new address (KD9) | The code keeps the stronger claim: `relay.unacknowledged` repeats only the last 4 s. |
| 200 ms of collection against 350 ms of copies (KD12) | A copy after the server's own time does not count, as with any meter. |
| Nothing comes from a disabled device, but its frames come later (KD13) | Nothing comes while it is disabled. |
| A meter stays with one share (KD14) | The comment on `Share` says that it must keep its address. |
| 0.00095 against 0.000996 (core 6) | The first has room for one restore, and the promised 0.001 for two. A third is `restore-refills-plain`. |
| `plain` has 0.00019 or 0.00017 (core 7) | 0.00019 is right, since the shares in `verify` are of the whole allowance. The table's heading says so. |
| A group takes reports with a second voter, or once it is opened (core 8) | It needs both. |
| The sizing leaves out a backlog's memory (core 13) | performance.md says so. The README's 10 GB is for a fleet with neither a backlog nor a rejoin. |
| The same copies give the same candidates (core 14) | That is so at the same effort, and with the same learned state. |
| A backlog comes in order, but live readings overtake it (core 15) | Only the spooled ones are in order. |
| A new profile needs a correction, or does not (D9) | It does not. A key, header or length does. |
| The scheduler starts before or after the opening (D204) | Before, if an erasure needs it. |
| Stations remember an hour, or nine minutes (D205) | backup.md gives both. The loss is `station-forgets-before-the-backup`. |
| Room for 29 backups (D206) | It takes 37 at five minutes. |
| Keep an old key for a day (D207) | Keep it until no backup needs it. |
| A viewer's credential does for all looking (D208) | scripts.md names the exceptions. |
| `backups list`, and hex against base64 (D209) | The table has that command. Hex is the commands' output only. |
| `backup_stale` holds up an upgrade's loop (D210) | It does not, since `--nodes-only` leaves it out. |
| `accept-loss` alone mends empty pods (D211) | The cluster must be opened too. |
| The manifest's 800 GiB against 900 GB (D212) | The manifest says that it holds about 23 hours. A larger claim would make `kubectl apply` fail on a StatefulSet that exists. |

## The stronger claim is not kept, and the known issues say so

These pages are unchanged, since a weaker promise is no fix.

| place | known issue |
|---|---|
| KD2, KD3 | `restore-repeats-unwitnessed`. A program that takes the readings in doubt misses none. |
| KD4 | `lost-answer-repeats-a-frame`, `quick-frame-overtakes-reading` |
| KD10 | `shared-agent-overloaded` |
| KD11 | `kafka-takeover-awaits-broker`, `mqtt-takeover-awaits-its-test` |
| KD15 | `minority-stops-a-shard` |
| core 1 | `fast-clock-strands-a-cold-backlog`. The limit of 2,000 runs ends at level 6. |
| core 2 | `slow-link-and-disk-miss-deadline` |
| core 3 | The five that the list names |
| core 4 | `T1` |
| core 5 | `new-range-outgrows-its-room` |
| core 9 | `short-cut-slows-next-failover` |
| core 10, D14 | `T4`. The two others that the list names are off the known issues. |
| D202 | `appeal-outlasts-erasure`. The index's entry goes with the erasure, as meters.md says. |

## The stronger claim is not kept, and the known issues lacked it

These have no test that is expected to fail.

- The log can pass its share of the disk while a split's child has had no leader (core 11).
- A consumer of 0.3 or earlier stops at the first split or erasure (core 12). upgrade.md warns of it.
- An erased meter stays in the last good backup beyond a day, and in all of them while the scheduler is stopped (D201). To delete those would delete the last good copy.
- A full spool drops frames for the network server (KD10), and a takeover is up to 1.5 s later while a shard has no leader (KD11).

## No contradiction

- `consumers remove` frees unconfirmed readings (D3), but the promise is to registered consumers.
- That a restore can give an erased meter's frames to the next holder of its keys (D203) is off the known issues: see [its file](../bugs/restore-gives-erased-to-heir.md).
