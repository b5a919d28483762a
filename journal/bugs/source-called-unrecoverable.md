# The copies that a reading was rebuilt from were called unrecoverable

**Found by** a model that tested repair on 94be405.

**How it showed.** A 2-byte reading named two copies as its receptions, and both had the verdict `too_damaged`.

**Cause.** Even a source had to be so like the frame that chance gives it once in 10¹⁵ times, and so short a frame has too few bytes.

**Fix.** The meter's leader settles the sources once, when the tag holds. It writes only those into the reading, and remembers their hashes, so that they have its verdict in whichever shard they are held.
The copy with most of the tag is a source, and [others need less evidence](../../docs/repair.md#which-copies-share-a-verdict) if they show the address and were on the air with it.
A source whose 4 s ran out before the retransmission came keeps the verdict that it was given.

**Test.** `TestTheCopiesThatAShortFrameWasRebuiltFromHaveItsVerdict`, in `internal/core/search`.
