# After an accepted loss, second passes end while the shards are shut, and give no readings

**Found** by a model, as a tester of the core. Release 0.6 has it too.

**How it shows.** Two stations hear 400 frames, and the second sends its copies 32 s late. All three replicas have every report when two nodes are lost. The operator accepts the loss, and opens the cluster 40 s later.
The passes that were owed end meanwhile. The cluster has all the verdicts, and none of the 400 readings. If the two nodes come back with their disks instead, it has them all.
By the code, the same happens to the passes for any keys that are new in the import which the manual asks for before the opening.

**The promise.** docs/second-pass.md: a pass "goes on after a restart, an election or a split", and "repeats any search that a busy or failed node has lost". docs/layouts.md: an accepted loss takes "what only those disks held".

**Cause.** A shut shard declines candidates (internal/server/hosted/term.go), but nothing keeps its passes from running, and `round.survey` asks only whether it has a leader.
A declined request is sent again for `timing.Try`, 8 s, and only then counts in `Searcher.Dropped`. `round.search` in internal/server/secondpass/offer.go looks at that count after `timing.Hold`, 4 s, so it calls the search whole.

**Right.** Passes wait while any shard is shut. A search is also not whole while any of its candidates still waits for an answer, whatever the reason.

**Script.** `experiments/finds/testdata/core4/shut-shard-spoils-second-pass`.

**Fix.** No round begins while any shard is shut. After its 4 s, a search waits until every node has had answers to all that it had sent by then (`round.awaitAnswers`), and is whole only if none was lost. Lost referrals now count too.
Each node gives the age of its oldest call, and not a count, so other rounds and live searches cannot hold one up for longer than a call lasts. A node of release 0.6 gives none, and is judged as before.

**Test.** `TestASecondPassWaitsForShutShards` in the simulation. The script now gets 400 of 400.
