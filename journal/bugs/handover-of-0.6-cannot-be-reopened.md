# `--reopen` asks for a final upgrade, and then does nothing

**Found** by a model, as a tester, by making each of the manual's mistakes under release 0.6 and correcting it after the upgrade.

**How it shows.** A list is imported with `--handover` at level 5, with counters that are 50,000 too high. `meters import --handover --reopen` says that it "needs the upgrade to be final". The operator takes that step, which cannot be undone, and repeats the command. It exits with 0, and says "already known". None of the meters' 90 later readings came, in each of two runs. Their frames are acknowledged and are not kept. With the upgrade final before the handover, all came. Release 0.6 cannot correct such a counter either.

**The promise.** The changelog says that `--handover --reopen` corrects a handover's counter once the upgrade is final. docs/meters.md says "From level 6 on, that opens the counters in between". Only [the journal](high-counter-cannot-be-corrected.md) says that the handover itself must be of level 6.

**The cause.** `putOne` in `internal/core/shard/put.go` marks a handover only from level 6 on, and `HandOverAgain` opens nothing without that mark. A put has no way to report a `reopen` that it did not carry out, whatever the reason.

**What was done.** A put now lists each meter whose counters `reopen` has left closed, for any reason. The command names them, and exits with 2. The manual says that the handover must be of level 6.

**Why they stay closed.** A row of level 5 that a handover made is the same as one that came back from a recent tombstone, or was joined with another EUI's row that has since gone. Those have had readings below their counters, and nothing else remembers that. To open such a row could deliver a counter twice.

**Tests.** `TestAHandoverFromBeforeTheSixthLevelIsSaidToStayClosed` in `internal/core/shard` checks the answer, and expects the loss. `TestAHandoverIsReopenedOnlyOnRequest` in `test/commands` checks the command. The script of this name shows the loss on real processes.
