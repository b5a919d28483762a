# A restarted meter's new reading got the old one's verdict

**Found by** the project's own measurement in [gaps-and-digests.md](../gaps-and-digests.md). A model that tested the known bugs showed it on processes of 94be405.

**How it showed.** A meter restarted, and within seconds sent a new reading under its last counter. For 5% of `lean` meters, its damaged copy was called `recovered`, with the old frame.

**Cause.** A copy whose only burst covered the tag had the benefit of the doubt for up to 16 s.

**Fix.** No test of bytes can tell such a copy, so the occasion decides. A copy with no tag shares a verdict only if another station heard the reading on the same channel within a second, and the meter has not been heard since.
The times are the nodes', less the wait at the station, so a late report or a wrong clock only leaves a copy in doubt. [The one function that decides](same-fopts-share-a-verdict.md) says what remains, and [U4](U4-true-copy-called-too-damaged.md) is the price.

**Tests.** `TestACopyWithNoTagSharesAVerdictOnlyIfNoOtherFrameCanHaveItsCiphertext` in `internal/core/shard`, and `TestTheSearchDoesNotNameAnotherReadingOfTheCounter` in `internal/core/search`.
