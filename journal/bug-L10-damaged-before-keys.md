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

At 9 bits, where the search stops, some 80,000 wrong frames a day would wait and expire in a healthy fleet of 27M. If each 3 bits leave an eighth, about 20 do at 21. The alert for expiring frames leaves rebuilt ones out, so these raise none.

**A bug on the way.** Overlapping seed 44 lost three clean frames. The leader notes a dropped frame under the last possible minute, and in a process's first minute that was also "the minute before". So a later copy passed for kept.
`TestRebuiltFramesLeaveRoomForCleanOnes` stages that.

**Cost.** Such a frame takes about 100 bytes, and as much again for each copy. Together they may fill only half of the room for kept frames. Checkpoints have another bit for each kept frame. A request whose candidates all fail gets one more pass over their flags.

**What remains.** A frame that repair is less sure of still needs its keys at once. That is most frames with only one copy, unless they are `strong`, and all that need the meter's history.
Keeping every damaged copy instead would take the room of all noise for 72 hours. The copies' verdict stays `noise` if the keys take over 4 s, since a report gets only one.

**Test.** `TestAFrameThatWasRebuiltBeforeItsKeysCameIsDelivered`, and the others in `keptrebuilt_test.go`. `TestAFrameThatRepairIsUnsureOfWaitsForItsKeys` is the expected failure.
