# A flood at one address starved far frames

**Found** by a model, and [left unsettled](../runs/check-of-erasures-and-floods.md#a-far-frame-in-a-lasting-flood) by a check whose floods were too thin to outrun the risk budget.

**How it showed.** On the shard's rig, with the income of one shard in 12, a stranger sent 25 frames a second to a meter's address. A lone far frame was not delivered for as long as that went on.

**Causes.**

1. A station's search at an address holds 16 frames. One that found it full got only an unpaid search later, and did not queue its address for savings.
2. The savings passed over an address at which any search ran, and in a flood one always does. So they began only once every frame of the flood had had its unpaid search, which is the 50 s that were seen after it.
3. They then took the newest frames first, each to its full depth.
4. The flooded address wanted a million trials, and none could overtake it while those were saved up. So frames at other addresses waited too.
5. `plain` frames shared the 16 places with tagged ones, so even two of them were never searched.

**Options.**

| option | what it gives |
|---|---|
| Whole searches, oldest first | No later frame starves an earlier one. But such a shard can pay for under one search a second, so a frame that comes an hour into the flood still expires. Not built. |
| Strictly the shallowest depth first | The most finds for each trial, but a flood then starves every long jump in the shard. Not built. |
| A lane for each depth, each with a quarter of the last one's share | Built first. The last depth kept a 341st in a flood, which is hours for one frame. |
| The same with halves | Chosen. The first depth gets about half, and the last a 31st. |

**Fix.** The savings no longer make an address due. They read a few of its frames from a cursor, and search them only as far as they can pay. So they need no estimate of a search's cost, no step of the log, and no trials of the address's other frames.
A find is a hint for the address's next round, so that a run is still delivered lowest counter first. That round offers the frame even if the flood has left its station nothing to prove it again with.
Every such trial is charged, and none is chosen by an unpaid trial's outcome, so [the cap holds](../budget-surplus.md) as before. Nothing that is stored or applied has changed, so no level is needed.

| the frame, in a flood that never ends | jump | before | now |
|---|---|---|---|
| 8 s into it | 20,000 | Not in 3 minutes | 35 s |
| Just before it | 300,000 | The same | 29 s |
| From another station | 300,000 | The same | 53 s |
| At another address | 300,000 | The same | 114 s |
| 20 minutes into it | 5,000 | Not in 40 minutes | 3 s |
| 20 minutes into it | 20,000 | The same | 5.4 minutes |

Each is one run on a simulated clock. The first four fall in the five minutes in which a new budget has no surplus. A new probe with leaps of an hour delivered its frame both before and after, so that expiry was not repeated.

**Wrong guesses.** A turn first lasted until its frames were done, which at the last depth is hours for which a newcomer waits. It now ends after 15 s, once each station has had a frame.
The savings' rounds also starved the due addresses if ticks were a second apart, so the two now alternate.

**Cost.** A flood now spends the far searches' part of the surplus, where it used to leave that unspent. Lone frames that lie far apart at one address come oldest first, and not newest first.

**What remains** is [`strangers-spend-the-savings`](strangers-spend-the-savings.md).

**Tests.** `TestALoneFarFrameIsDeliveredDuringAFlood`, `TestTwoFarPlainFramesAreDeliveredDuringAFloodOfTaggedOnes`, `TestAFindFromSavingsIsDeliveredThoughItsStationCanPayForNothing` and `verify.TestTheDepthsMakeAndPayForTheGuessesOfAWholeSearch`.
