# Finds in the core, second round, at db888d70

No run lost an acknowledged report, delivered a wrong reading or delivered one twice. The finds come from one bad link between nodes, and from splits.

Run each as `FIND/run.sh BINARY SOURCE`, as root. It takes under two minutes, and exits with 1 if the bug shows. `CONTROL=1` leaves the trigger out.
The scripts need Go, Python 3, `ip`, `tc`, `nsenter`, `nft` and `/dev/net/tun`. `lib/` has all that they share. `checker/` is `record/checker`, with more faults.

## 1. cut-link-loses-live-repairs: while one link is cut, a quarter of the frames with a damaged address are never repaired

- **Harm.** Loses readings for good, whose copies were all acknowledged and would have been repaired.
- **Takes.** One ordinary fault: the link between two of three nodes is cut. Every shard has a leader, and no report is refused.
- **A user sees.** Two stations hear each of 800 frames, and one copy has a damaged address. Only 607 give readings, against 800 with the link up. The rest get `noise` and `too_damaged`.
  No second pass is owed to them when the link returns. `status` says meanwhile: "No data is lost: reports go by way of another node."
- **Promise.** C31 (copies are grouped by content), C22, B6, and the introduction of docs/promises.md: being cut off "may cost time, but it never costs a right answer".
- **Cause.** Copies in different shards meet at their channel's gatherer. `View.Gatherer` in internal/server/routing/view.go picks it from the nodes that *this* node hears.
  So nodes 1, 2 and 3 choose from {1, 3}, {2, 3} and {1, 2, 3}, and two copies of one channel go to different nodes.
- **Runs.** It showed in 3 of 3, with 607 readings each time. The control had 800 in 2 of 2. With five nodes and a link cut one way, 1,674 of 2,500 came.
  The checker's load with `-astray` did not show it. That keeps importing meters, and a pass for new keys searches each shard's newest 1,024 verdicts again, which probably hid it at so low a rate.
  The same load lost none of 2,500 through kills, pauses, planned stops and splits.
- **Right.** All nodes agree on a gatherer that all reach, or strays take the detour that reports take. Copies that were given up while they could not meet are owed a second pass.

## 2. cut-link-spoils-second-pass: a second pass counts as done although its copies never met

- **Harm.** Loses readings for good.
- **Takes.** The same fault, while a station sends a backlog.
- **A user sees.** The second copies of 400 frames come 40 s late. After the link is back, and `status` shows 0 passes owed, 372 have readings, against 400.
- **Promise.** C242, and C244: a pass "repeats any search that a busy or failed node has lost".
- **Cause.** That of find 1, and a second one. Node 3 reaches everybody, so its round runs. `round.search` in internal/server/secondpass/offer.go calls a search whole if no node has restarted or shed work.
  It does not ask whether the nodes heard each other, and `Searcher.sendStray` is never answered or repeated. The passes of nodes 1 and 2 wait for as long as the cut lasts, though every shard has a leader.
- **Runs.** It showed in 3 of 3, with 372 each time. The control had 400 in 2 of 2. A first draft missed it in 6 of 7, when the second copies came while the search still had the first.
- **Right.** A round moves on only if all nodes had the same gatherers throughout, and no link's epoch changed.

## 3. cut-link-stops-consumers: with one link cut, a forwarder's planned stop leaves unsent readings in doubt, and new subscriptions fail

- **Harm.** The target lacks readings until someone replays them, and that replay repeats others.
- **Takes.** The same fault, and SIGTERM to `forward http`, or the start of a new subscription.
- **A user sees.** The target has answered every post. Yet up to 82 readings are in doubt after the stop, and up to 21 of those were never posted.
  Some of 12 new `tail --subscription` exit after 15 s with "the shards' leaders keep changing". So did 4 of 6 `consumers remove`. No leader changed.
- **Promise.** docs/forward.md leaves in doubt after SIGTERM only "those that the target had not answered", unless a shard is down. K18, K14, and docs/api.md: "Every call that is not a stream works on any node".
- **Cause.** Commands take no detour. A node that does not hear a shard's leader holds `Confirm`, `Release` or `Register` for all of `timing.Execute`, 5 s, and only then does the client ask the next node.
  `Subscriber.end` in internal/forward/subscriber.go has 5 s in all, and so has the end of a `Run` without `Finish`. `GetConsumerTicket` also lacks the check that `GetTicket` got for `history/one-cut-link-fails-imports`, so two nodes in three give tickets that some leaders refuse.
- **Runs.** It showed in 4 of 4. Readings were in doubt in three (9 to 82), and missing at the target in two (16 and 21). From 1 to 7 subscriptions failed in each. The control passed in 2 of 2.
- **Right.** Such a node refuses the call at once, or passes it on, and gives no consumer ticket.

## 4. choked-leader-is-kept: one node's slow link holds verdicts up for 15 s, though the other two nodes are well

- **Harm.** Late verdicts, and reports that wait 11 s for their acknowledgements. Nothing is lost.
- **Takes.** One node's link falls to 200 kbit/s behind a queue of 256 KB, at 500 reports a second. The station and the reader use only the other two nodes.
- **A user sees.** About 600 acknowledged reports get their verdicts after over 10 s, and up to 14.8 s. With the link cut instead, the slowest takes 5.2 s.
  With a queue of 128 KB it was 11.6 s, and with 32 KB 10.03 s. At 100 kbit/s and 32 KB nothing was late.
- **Promise.** B4 and C11, since two of three nodes reach each other. C297: a node whose round trips take over 1 s gives up its shards.
  It is akin to the known `full-link-delays-commits`, but here a sound majority exists, and needs only an election.
- **Cause.** By the logs and by reading. `arrivals.Read` in internal/server/mesh/link.go takes any bytes for a ping, so the followers go on believing a leader whose messages are seconds old.
  The leader stepped down after 7 s, and they elected only 4 s later, when that news had come through the queue. `distance.judge` in internal/core/fitness/distance.go called the node far only after 23 s, since it waits for `slowFor >= trips[id]+newsAfter`, and in a growing queue the round trip grows as fast.
- **Runs.** It showed in 3 of 3, with 418 to 682 late verdicts. The control passed in 2 of 2. The checker first found it at 300 kbit/s.
- **Right.** Two followers that both find their leader `Choked`, and each other well, elect another.

## 5. splits-shut-out-calls: during `cluster split` between sites, no subscription can start, and a removal waits for the last split

- **Harm.** An interruption of a minute or more, in plain use. A removal that is to shut out leaked keys does not return. By the code, `sync` stores no joins while its call waits.
- **Takes.** No fault. Nodes are 60 ms apart, which the layouts allow, and 96 shards are split. On a loaded cluster with no delay, it took 256 shards.
- **A user sees.** `tail --subscription` of a known name exits after 11 s with "the shards' leaders keep changing", and so does `consumers register`. `meters remove` of one meter takes 67 s, against 1 s.
  With 256 shards under load, removals took over 220 s, and a Go subscription failed three times in a row, after 30 s each. With 48 shards under load, at 60 ms and 1% loss, a call on meters took 48 s.
- **Promise.** S1, S11 and K226: the cluster "goes on serving meanwhile, refuses nothing", and consumers follow a split. K19: a known name starts even while a shard has no leader.
  The known `elections-restart-an-erasure` has the same message, but needs slow commits and leaders that keep changing.
- **Cause.** `Register` and `destroyKeys` go to every shard, in several rounds under one ticket and one map. Any split in between gives `Moved`, or a child that refuses the ticket, and splits follow each other faster than the call takes.
  Only erasures have a `rightOfWay` (internal/core/registry/rightofway.go). `callOnName` in client/ticket.go also lacks the patience that `callInOrder` has for a run of splits.
- **Runs.** It showed in 2 of 2, and the control passed in 2 of 2. It did not show on idle clusters with 48 shards at 60 ms, or 96 with no delay, where the calls fit between two splits.
- **Right.** Such a call goes on into the children of a shard that has split, or splits yield to it as they do to an erasure.

## 6. take-misses-children: after a split, `Subscription.Take` takes nothing from the earlier holder

- **Harm.** Two processes each believe that they hold the name. No reading was sent twice.
- **Takes.** Plain use, in any cluster that has ever been split.
- **A user sees.** `Take` returns nil. The earlier holder is not fenced, and gets all 60 readings that come 5 s later. It goes on until the later one calls `Run`.
- **Promise.** K222 and K17. docs/api.md: "Call it ahead of a step that only the holder may take."
- **Cause.** `Take` in client/take.go claims only `firstShards`. Those are sealed, and the earlier holder has left them for their children.
- **Runs.** It showed in 3 of 3, and the control passed in 2 of 2.
- **Right.** It claims every shard of the share, sealed or live.

## 7. settle-all-refuses-many-spans: `consumers settle --all` fails beyond 4,096 spans

- **Harm.** Small. The command settles nothing, so those readings stay on disk until they are settled in parts.
- **Takes.** Over 4,096 spans in doubt. A shard lists up to 1,024, and a crash can leave one in every shard, so five crashes with 1,024 shards would do. The script makes them by settling every other reading.
- **A user sees.** "a call settles at most 4096 spans".
- **Promise.** docs/api.md, "Subscriptions": "or give --all".
- **Cause.** `consumersSettleCmd` in cmd/reweave/consumers.go and `Client.Settle` send all in one call. The forwarders' settler divides its own.
- **Runs.** It showed in 2 of 2, and the control passed in 1 of 1.
- **Right.** `Client.Settle` divides them.

## The runs

The checker has new faults: loss between nodes (`-loss`), a lossy, narrow, thin or reset link of one node, and pairs with a damaged address (`-astray`), which checks C31 across nodes.
It checks no other row that `record/README.md` lists as unchecked. Its 14 runs had 634,000 reports, at 100 to 1,000 a second on four cores. None had a wrong, repeated or diverged reading.

| run | result |
|---|---|
| `-mix`, three zones, 60 ms and 1% loss, 84 splits | Passed |
| `-mix`, five replicas, 80 ms and 0.5% loss, 60 splits | Passed |
| `-mix`, six nodes, 30 ms and 1% loss, `--history 1m`, ballast | Passed |
| `-mix -wild`, four nodes, 100 ms and 2% loss, agents and backlogs | Passed |
| `-mix -wild -erase`, five replicas, 40 ms and 3% loss | Passed |
| One node loses 10, 25 or 45% of its packets | Passed. The slowest verdict took 8.1 s |
| One node behind a wrong MTU, and then a thin link | Find 4. The wrong MTU did no harm. The thin link also had second verdicts dated up to 7.6 s late, which the manual allows |
| 256 shards split into 512, with kills and a pause | Find 5. Its `lost` and `misfiled` were, in the cases that I read, of meters whose removal hung until the checker's own deadline |
| 96 shards split at 60 ms, with commands | Find 5. Its one `lost` and one `untrue` were a meter that my script had removed, and names that it had registered, behind the checker's back |
| 1,024 shards, with a kill, a power cut, a wiped disk and a partition | Nothing lost. 30 verdicts were late after the power cut, and a subscription failed to start, but the cores were starved |
| Four runs with many pairs, through stops, kills, splits and cuts | Passed. Up to 1% of pairs gave no reading, some at the same moments under different faults |

- The first five runs, and those with 256 and 1,024 shards, ended with second passes still owed. Their pairs were then not judged.
- On 1,024 idle shards, an import, a subscription, a removal, an erasure, `report`, `explain` and a backup each took under 3 s. A node then had about 1 GB.
- Thirteen kinds of command all succeeded at round trips of 390 ms. With one link cut, many took 5 to 13 s, and only those of find 3 failed.
- Of the known issues, I met only the kin of `full-link-delays-commits` and `elections-restart-an-erasure` that finds 4 and 5 name.

## Leads

- With one link cut, a third of a running subscription's confirmations for the two nodes' shards should wait 5 s. At 4,096 readings a shard, a large fleet's subscription would fall behind.
- A second pass reads siblings from its own node's replica, and `Unexplained` does not ask whether that is current. A round that has waited out a cut may run before the replica has caught up.
- A connection that is reset in the midst of a round loses strays too, and the survey does not see it.
- `Wake`, `SupersedeSuspended` and `Relist` are missing from `Command.Sorted`, as `Configure` is in `erasure/set-stalls-at-a-split`. A put that meets a split there should stall for 5 s.
- A forwarder has endless patience, so by the code its start waits out find 5's whole run of splits. So would a standby's takeover.
- `Subscriber.hold` makes a channel of 3 × 4,097 places for each shard in every round, which is 100 MB with 1,024 shards.
- Nodes had 2.1 GB with 709 groups and 8,000 meters, against C32's "about 1 GB". `CheckSplit` counts only sessions. It was not tried under a limit on memory.
- Not tried: accepted losses, restores and upgrades beside loss or delay, and 1,024 shards with enough cores.
