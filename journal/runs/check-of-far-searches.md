# A check of the searches from savings

This is an independent check of [the depths](../bugs/flood-starves-a-far-frame.md) and of [the resolver's shortcut](../bugs/deep-backlog-holds-a-leader.md). "Before" is commit 0dcef1fb.
Real clusters had three nodes on two busy cores. Each figure is one run.

## A mended key left a lone far frame waiting for 12 hours

**How it showed.** Meters were imported with wrong keys, and soon afterwards with the right ones. Each had one kept frame, about 30,000 counters on.

| | before | with depths | mended |
|---|---|---|---|
| The shard's rig, until all of 100 frames came | 3 s | 12 hours, for 19 of them | 3 s |
| A real cluster, frames of 1,800 that were missing after a minute | 11 | 29, and 32 in a second run | None, from 13 s on |

The real cluster first rested for six minutes, so that it had a surplus, and had the wrong keys for 15 s. Smaller or earlier imports did not show it. The 11 were not traced.

**Cause.** The savings used to wait for an address's unpaid search. Now they can finish first, and settle the address. A put then restarted the unpaid search, which had already queued its address once, and began no other. So only the meter's silence queued it again.

**Fix.** A put queues a settled address. That an address is settled does not depend on an unpaid trial's outcome, so the cap holds.
The first fix also queued any address with a search. That was needless, and shifted `TestASearchThatAlwaysGetsNewFramesDoesNotStopAllExpiry` past its end, to which it has only about a tenth to spare.

**Test.** `TestFarFramesArePaidForAgainIfTheirKeysAreMendedDuringUnpaidSearches`.

## An election put a late import's readings out of order

**How it showed.** `lateimport --meters 30000 --no-counters --kill` failed at once, both before and with depths, and passed with no kill. A check that ignored the order found every reading once.
The full-size benchmark had not shown it.

**Cause.** A new leader tried each frame that the last one had held, as its time ran out. That overtook the kept frames with lower counters.

**Fix.** It keeps such a frame again if its address has a session, as it already did when room was short. The second copy is dropped as a duplicate. That run then passed.

**Test.** `TestLateKeysGiveTheLowestCounterFirstAcrossAnElection`.

## What held

| `lateimport`, in seconds to the last reading | before | with depths |
|---|---|---|
| 30,000 meters with 8 frames each | 7.0 | 4.9 |
| The same with no counters | 20.6 | 20.9 |
| 10,000 meters with one frame each, and no counters | 98 | 84 |

In a flood, six of 120 meters' addresses each got five strangers' frames a second. Each meter sent one frame after a jump of 5,000, 20,000 or 100,000. Two nodes were then killed in turn, with a split between.
With both fixes, all came within 7.2 minutes, of which five passed before there was any surplus. No node took over 361 MB. Before, 11 were missing after 9.4 minutes.

The race detector found nothing in the first four minutes of that flood, nor in an import of 8,000 meters with lone frames, no counters and a kill.
No way past the cap was found by reading. Each step from savings is covered before it is made.

## What the half costs repair

An address must wait six hours at one of the first two depths. By arithmetic, that takes frames that match nothing at about half a million new or silent meters' addresses, if each has one meter, while repair spends all that it may. A flood at a few addresses cannot do it, since each turn begins a new wait.

`sim score` was changed to take that part of repair's income, in a storm of `lean` water readings. All income was first halved, since [a cluster spends](../risk-budget.md#what-a-cluster-spends) twice the scorer's trials.
The opening balance was cut to a 40th, since it had otherwise paid for the whole log.

| taken | failed trials | recovered, of 19,582 |
|---|---|---|
| Nothing | 73,931 | 18,441 |
| An eighth | 66,481 | 18,442 |
| Half | 41,788 | 18,411 |

## The changed tests

`TestKeptFramesFarBehindAndFarApartAreAllDelivered` is as strict, with another order.

`TestALoneFarFrameIsSavedUpForBehindStrangers` is stricter. It counts the meter's own reading, has shorter deadlines and longer jumps, and requires a case with 256 strangers that used to be an expected failure.
It no longer has a meter that has been heard, behind strangers.
