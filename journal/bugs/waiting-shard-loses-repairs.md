# While a shard waits, its meters' repaired frames are thrown away

**Found** by a model, as a tester of the core. Release 0.6 has it too.

**How it shows.** Two of five nodes with three replicas are down for 25 s, so 3 of 10 shards wait. A station hears 400 frames, each with two damaged bytes of its address. All reports are acknowledged.
Once the nodes are back and no second pass is owed, 310 frames have readings. The other 90 have the verdict `noise` for good. With one node down, or none, all 400 have readings.

**The promise.** docs/promises.md: a node that is killed "may cost time, but it never costs a right answer". docs/layouts.md: with more failures than a layout outlives, nothing is lost while the spools have room.
The known `minority-stops-a-shard` says only that verdicts are late, and that stations keep the shard's new reports.

**Cause.** A copy goes to the shard of the address that it shows, which acknowledges it. The search rebuilds the frame, and sends it to the meter's true shard. That has no leader, so the request ends after `timing.Try`.
`Searcher.try` in internal/server/searcher/searcher.go then only counts a dropped search. A second pass would repeat its own, but nothing makes one owed for a live copy.
A shard that is shut after an accepted loss declines candidates too (internal/server/hosted/term.go), for as long as it waits for its operator.

**Right.** A copy that is given up while some shard has no leader or is shut, or whose candidates found no leader, is owed a second pass. `NoteSpoilt` does that already for the end of an outage.

**Script.** `experiments/finds/testdata/core4/waiting-shard-loses-repairs`.

**Fix.** Each node judges whether its search is *hampered* (internal/server/routing/hampered.go). It is if a shard is shut, or if for `timing.Unanswered`, 2.5 s, a shard has had no leader or a candidate, referral or stray no answer. It also is while the ways to the other nodes keep changing.
Its leaders then write `NoteSpoilt`, which is in time, since a copy is held for 4 s. No format changes. Waiting for the candidate to fail would not do: that takes 8 s, and may happen on another node.

**What is left.** A failover makes no pass owed, on purpose, unless a node is too busy to send its strays again: see [busy-failover-loses-repairs](busy-failover-loses-repairs.md).

**Tests.** `TestRepairsOutlastAShardThatWaits` and `TestAFailoverMakesNoSecondPassOwed` in the simulation, and `TestOnlyMoreThanAFailoverHampersTheSearch`. The script now gets 400 of 400.
