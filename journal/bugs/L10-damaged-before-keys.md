# A damaged frame that came before its keys was lost (L10)

**Found** by a model that tested kept frames on 94be405, as real processes.

**How it showed.** 200 meters joined again, and two stations heard each one's first frame with one damaged byte. The keys came 10 s later, and no reading ever did.

**Cause.** Repair rebuilt each frame, since it needs no keys. But a candidate that no session verified was dropped, and only frames that had arrived intact were kept.

**Fix.** At level 4, a candidate that repair is sure of is kept too, with the reports that it came from. It is then tried and paid for like any kept frame, which a station could have sent as well, so the cap is the same.
Its reading is labelled as recovered, and lists only the reports that prove to be its copies. A clean copy that waits beside it goes first.

Sure means odds of 2²¹. The count of wrong candidates is from `reweave sim score` with a line added to print them, on 100,000 transmissions each of `full` on a normal day, and of `full`, `lean` and `strong` in a storm:

| odds, in bits | candidates | of them unverified |
|---|---|---|
| 9 to 11 | 9,918 | 15 |
| 12 to 14 | 7,567 | 2 |
| 15 and more | 74,991 | 0 |

If each 3 bits leave an eighth, about 20 sure frames a day are wrong in a healthy fleet of 27M.

**A second step.** That kept under a third of what repair finds. Now a candidate is kept from 6 bits on, and from 2 bits on if it has one of a session's first four counters, or an address that was heard as it is and has no meter.
Only a sure one gets a far search as it comes, since each wrong one would take 12,000 trials. These are from `sim score` on 100,000 readings of `full` with `--noise 0.1`:

| | normal | storm |
|---|---|---|
| Right candidates with 21 bits | 15% | 31% |
| With 6 bits | 59% | 68% |
| With 2 bits | 71% | 79% |
| Wrong ones that are now kept | 33 | 121 |
| All wrong candidates | 180,000 | 275,000 |

So a fleet of 27M whose readings cannot be predicted keeps about 10 wrong frames a second, which take 0.6 GB. With history and no noise it was 1 in 100,000 readings, in place of 33.
A rebuilt frame therefore counts in `status` and the metrics only once its tag has held. Otherwise a healthy fleet would seem to wait for keys, and the wrong frames that expire would raise the mark for the alert about real ones.

**A bug on the way.** Overlapping seed 44 lost three clean frames. The leader notes a dropped frame under the last possible minute, and in a process's first minute that was also "the minute before". So a later copy passed for kept.
`TestRebuiltFramesLeaveRoomForCleanOnes` stages that.

**Cost.** Such a frame takes about 100 bytes, and as much again for each copy. Together they may fill only half of the room for kept frames. Checkpoints have another bit for each kept frame. A request whose candidates all fail gets one more pass over their flags.

**What remains.** A frame whose best candidate is more likely wrong than right still needs its keys at once. With them, the meter's counter and history pick it out from dozens of others, and the tag settles it.

**What was tried for that.** These are from `sim score` on the same normal day, scaled to 72 hours at 30,000 readings a second. The room for rebuilt frames is at most 32 GiB.

| attempt | kept in vain, for 100,000 readings | room |
|---|---|---|
| The leader keeps every candidate that fails. | 166,817 | 2,900 GB |
| The search expects a new session at each vacant address. Candidates there with one of the first four counters were counted as kept. | 9,007 | 160 GB |
| The copies that stay unexplained were counted as kept, to be searched again when keys come. That search was not built. | 32,537 | 260 GB |

The first gains little, too. A search that is told of no meter at any address lists the right frame for 1,691 readings in place of 2,277, and 96% of those candidates are likely already. The second cost the registered fleet 6 readings, and 31 in the storm.

**Why no fix is whole.** An unexplained copy whose keys come tomorrow is the same report as a stranger's, whose keys never come. Once such copies fill any given room, the first must be refused if it is not to be lost, and the second must not be, or strangers fill the spools.

The copies' verdict stays `noise` if the keys take over 4 s. That breaks no promise, since a report gets only one.

**Test.** Those in `keptrebuilt_test.go` and `candidates_test.go`. `TestAFrameThatRepairIsUnsureOfWaitsForItsKeys` is the expected failure, and now has a candidate that is not likely.

**Fixed** at level 5 by [the second pass](../second-pass.md). The argument about room overlooked that the verdict feed has these copies already. The old test gave a shard a candidate whose reports it had never stored.
Its namesake in the simulation has stations send such reports, and demands every reading.
