# Where the manual contradicted itself

A model listed the manual's promises in three parts, and with them 45 places where two pages disagree. Another model went through those, by reading the pages and in a few cases the code. It ran nothing for them.
A third settled the 20 that were left against c97b1982. It ran the expected failure of each known issue that is named below, and all showed their bugs. The code keeps the stronger claim in 3 places, and not in 17.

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

## The code keeps the stronger claim

| the two claims | outcome |
|---|---|
| Only an erasure takes an unconfirmed reading, but so does `consumers remove` (D3) | The promise is to registered consumers, and that command ends the registration. |
| Four things remain of an erased meter, or also a hash of a frame and an index's entry (D202) | The index's entry goes with the erasure, and from level 6 [so does the hash](../bugs/appeal-outlasts-erasure.md). No page says otherwise now. |
| No restore brings an erased meter back, but it can give its frames to its keys' next holder (D203) | That is [fixed](../bugs/restore-gives-erased-to-heir.md) for the erasures that 0.7 records. The changelog warns of those of 0.6. |

## The stronger claim is not kept

These are bugs. Their pages are unchanged, since a weaker promise is no fix.

| place | known issue | what its test showed |
|---|---|---|
| KD2, KD3 | `restore-repeats-unwitnessed` | A client that ignores `in_doubt` got 20 readings again. KD2 was only read: a forwarder knows its store's readings by their session, whose id changes with a corrected EUI. |
| KD4 | `lost-answer-repeats-a-frame`, `quick-frame-overtakes-reading` | One frame came twice, and one came after its meter's next. Neither was in doubt. |
| KD10 | `shared-agent-overloaded` | An agent that could not read lost 997 of 1,001 datagrams. |
| KD11 | `kafka-takeover-awaits-broker`, `mqtt-takeover-awaits-its-test` | They took 2.4 s and 5 s. |
| KD15 | `minority-stops-a-shard` | A shard of five replicas waited while four of seven nodes were up. |
| core 1 | `fast-clock-strands-a-cold-backlog` | A frame from before the disabling gave no reading. The limit of 2,000 runs ends at level 6. |
| core 2 | `slow-link-and-disk-miss-deadline` | A verdict took 13.4 s. |
| core 3 | `crash-loop-voids-a-mark`, `H3`, `damaged-leader-awaits-backlog`, `lossy-link-beside-dead-node`, `full-link-delays-commits` | The first three stopped acknowledgements, and the others made verdicts late. |
| core 4 | `T1` | Two of three nodes acknowledged nothing after a power cut. A restart on macOS, which has no marks, counts as one. |
| core 5 | `new-range-outgrows-its-room` | Frames were dropped once their range had had its share. |
| core 9 | `short-cut-slows-next-failover` | A shard had no new leader after 1.5 s. |
| core 10, D14 | `T4` | A child waited for the lost node. The list's two other bugs of splits are fixed. |
| core 12 | `U14-replay-to-earlier-consumer` | A replay from before erasures was sent their places. |

The rest were only read. The known issues have them under "Not traced or not tested", and none has a test that is expected to fail.

| place | what the code does |
|---|---|
| core 11 | `trimmer.spares` puts off the checkpoint of a shard whose child has had no leader, or whose entries no majority without gaps is known to hold. If `carryLog` cannot move those entries, the log passes its share of the disk. |
| core 12 | A node ends each stream that lacks `follows_splits` after a split or an erasure, so a consumer of 0.3 or earlier stops. It would otherwise miss readings, or take an erased one for an empty one. |
| D201 | `expiry` keeps the last good backup however old it is, and runs only in the scheduler. So an erased meter can stay in backups beyond a day. To delete them would delete the last good copy. |
| KD10 | A full spool drops frames for the network server, and counts them as `never_passed`. |
| KD11 | A registration waits half a second for a shard that has no leader, so a takeover is [late](../bugs/leaderless-shard-delays-takeover.md) meanwhile. |

## Where the manual was behind the code

The third model also read every page beside the commands' help, and the changes of the code since db888d70.

| page | what was untrue |
|---|---|
| api.md | It named the option `Listed`, which had been taken out again. It said that no node of a cluster of over three has every shard. |
| architecture.md | Second passes no longer wait for a cut link, and `--reopen` does open counters again. |
| resend.md | A subscription no longer stops when a restore undoes a split. On real nodes, `tail --subscription` went on in the parent, and printed its next reading. |
| station.md, upgrade.md | An agent of 0.6 reads this release's spool, but not a shared agent's overflow. A cluster below level 4 cannot be upgraded one node at a time. |
| layouts.md, second-pass.md, shared-agent.md, sync.md | They spoke of a final upgrade where they meant level 4 or 5. |
| performance.md, replication.md | They took three replicas for the default of every cluster. |
