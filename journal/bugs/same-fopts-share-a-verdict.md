# Equal FOpts gave a copy another meter's verdict

**Found by** a model that tested the meters' state machine on 94be405.

**How it showed.** 600 `full` meters answered the same 12 bytes of MAC commands, and each was heard once with a damaged byte. Over 60 reports were called `recovered` with another meter's EUI and frame, and their own readings were lost.

**Cause.** `CopyOf` took every byte after the address for random, and a `full` frame has its port and FOpts in the clear. `MayBeRival` then tried to undo that for one special case.
The leader and the search each combined the two in their own way. The search also called every copy of a group a source, so a reading could list another meter's report as a reception.

**Fix.** `repair.Original.HasCopy` alone decides. It counts only bits that another transmission cannot share, under a model of bursts, so that Markov's inequality bounds the chance. docs/repair.md has its table.

- The tag and its checks are enough by themselves, and are all that the search and other shards go by.
- The ciphertext counts only in the meter's own leader, which knows the profile, the payload's length, the other sessions at the address, and when and where the reading was heard.
  The search refers a doubtful copy to that leader, whose answer names the bytes that it vouches for.
- The leader keeps only true copies as a reading's receptions.

**What was rejected.** Reading the FOpts' length from the frame needs no session, but a `lean` frame then seems to have up to 15 bytes of them, just where its tag is.
Asking 50 bits of the tag from every copy would be simpler, but 29% of `lean` copies with `bytes` damage then fail where the profile is unknown, and each would be searched.

**What is weaker than 10⁻¹⁵.** A restarted meter's new reading with the same counter and nearly the same payload passes once in 2²⁸ times.
It passes more often if it is `lean`, `strong` or `plain`, and another station hears it on the same channel within a second of the old one. No class A meter sends so soon.
A meter with the same address and AppSKey that is not registered is like such a restart.

**Tests.** `TestEqualFOptsAreNoEvidence` in `internal/core/repair`, `TestEqualFOptsStopNoRepairAndShareNoVerdict` in `internal/core/search`, and `TestAReadingNamesOnlyItsOwnCopiesAsReceptions` in `internal/core/shard`.

**Tests that changed.** Two in `digests_test.go` now have a second station hear the copy that lost its tag, since one station hears a transmission once. The search's rig gives each meter its own AppSKey.
`TestACleanCopyEndsTheSearchAndExplainsMisaddressedCopies` sends a real clean copy. `TestOnlyARealCopySharesAVerdict` asks `HasCopy` as a leader does, with the same limits.
`TestTheSearchDoesNotNameAnotherReadingOfTheCounter` no longer skips the hard draws.

**Cost.** A leader remembers 15 bytes more of each frame, so its 96 MB cover about 34 s at 30,000 readings a second, not 40. [repairs-that-were-missed.md](../repairs-that-were-missed.md) has the recovery.
