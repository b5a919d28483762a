# One meter's failures kept other meters' late frames from being believed

**Found** by [seed 87102706](../runs/more-seeds-of-release-0.6.md) of `TestOverlappingFaults`, on 3315c11d.

**How it showed.** A lone `plain` frame came 3,503 counters behind its meter's newest, with no wait that explained that. It stayed `unconfirmed`.
That is `lone-frame-far-behind`, which was [thought to need millions of meters](misheard-copies-stop-old-backlog.md). This run had some hundreds, and each `plain` one had its own address.

**Cause.** Another meter had counted from 0 again, after 137,965,529. The low 16 bits of its new counters fell about 12,000 behind, where its first import had left every counter open. So each of its frames failed, and was charged to the bucket for old counters.
All 392 charges to that bucket were this meter's. They took all that live frames may spend at any address. A stranger at a meter's address does the same, and a shard of twelve earns only 9 such trials a day.

| what was considered | finding |
|---|---|
| Excuse the frame in the harness, as a known issue | One meter should not bring that about. |
| Let such a failure contest the address, as one near the counter does | That would also raise the reserves for the meter's next counters and its true backlogs. |
| **Raise only the part for far-fetched guesses, by half, at that address and station** | Chosen. |

**Fix.** A leader remembers the addresses and stations at which it has charged that bucket. Their live frames must leave up to three quarters of it, where others leave half. A backlog whose wait explains its counters leaves no more than before.

The cap does not change. Only a trial that was paid for sets the mark, and one function still decides both what is believed and what is charged.

**Cost.** At a marked address and station, a lone live frame that is far behind needs a fuller bucket. The marks take 256 KB for a shard that has any.
They are not replicated, so a new leader pays once more for each. One failure at each of 160 to 320 pairs of address and station still takes the bucket to half, so the known issue stays.

**Test.** `verify.TestFailuresAtOneAddressStopNoLoneOldFrameAtAnother`. Before the fix, 160 failures through one station stopped the other meter's frame, or 309 through thirty.
