# Groups gave up an accepted loss on a slow link

**Found** by a model that tested the store on 949583ec. It came with [the fetch after a gap](accept-loss-drops-entries-after-gap.md).

**How it showed.** At 20 Mbit/s, `accept-loss` said that all groups had restarted, and up to 43 of 48 shards stayed without a leader. Nothing was lost.

**Cause.** Each group repeated its request every 0.5 s, and the copies of the replies filled the link. After 10 s without a useful one, it took the other survivor for gone.

**Fix.** The wait doubles with each repeat, and follows the time that the last reply took. A survivor counts as gone only once its greetings have stopped for 10 s too.
The command counts a group as restarted only once it has a leader. When none has got one for 20 s, it names the rest. It does not force them again by itself, since a survivor may have failed meanwhile.

**Cost.** A lost request is repeated later. If a survivor with a gap failed less than 10 s before the command, it must be given again.

**Tests.** `TestAnAcceptedLossOutlastsASlowLink` and `TestAForcedGroupHasRestartedOnlyOnceItHasALeader`.
