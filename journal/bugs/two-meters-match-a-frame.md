# A frame that matched two meters was lost

**Found** by a model, while it checked [the refund's proof](../plain-refund.md).

**How it showed.** A `plain` frame is tried with every meter at its address, and matches a neighbour once in 2³² times. That is under 200 frames a year among 27 million meters. They were not delivered, unless the neighbour's counter was over 512 back.

**The rule that any fix must keep.** If a frame that matches both meters would be believed for one, then a frame that matches only the neighbour is a trial, and must be paid for. Otherwise a station can replay the neighbour's frames as free guesses.

| the neighbour's counter, as the frame shows it | share, if counters are unrelated | now |
|---|---|---|
| Over 32 ahead | 50% | Fixed. A match with no grounds neither blocks another nor excuses its failure. That costs a trial only when a meter jumps onto a neighbour's next 32 counters |
| Used, over 512 back | 49% | It was delivered already |
| Used lately, and its frame's digest is known | | Fixed. A frame that differs is no replay, so the sender's trial is believed, and paid for. At 27 million meters only the last digest is known, which is the usual case for meters in step |
| Expected too | 0.05% | The frame is kept. Once the neighbour sends its own frame with that counter, only the sender is left, and gets it |
| Expected too, and then never heard | 3% of those | Lost. No fix exists |
| Used lately, with no digest | 0.8% | Lost |

So under 2 a year are left if counters are unrelated. A few frames that first had to wait for a pair can be lost too, since a look at kept frames still demands one open match.

**Why the last two stay.** Take two worlds. In one, A sent the frame and B's frame with that counter went unheard. In the other, B sent it and A's went unheard. Every report is the same in both, byte for byte, and so is every later frame.
Any rule is wrong in one of them, and delivers garbage there. Even one such guess in 1,000 years would take the whole cap. Whether a payload looks right is no proof, and says nothing for a meter with random ones.

With no digest, the frame looks just like a late copy of the neighbour's. Believing it means paying for every late copy at a counter that a neighbour expects. For meters in step that is most of each station's backlog, which would stop their clean frames.
Digests for 512 counters would take 110 GB at 27 million meters.

**Tests.** `TestATrueFrameThatMatchesANeighbourByChanceIsDelivered` failed before in two of its three cases. `TestAFrameFarAheadOfItsMeterPaysForANeighbourThatExpectsItsCounter` holds the other half of the rule.
