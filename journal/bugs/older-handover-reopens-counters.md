# A second handover with an older list opened counters that the first had closed

**Found** by a model that compared the promises with those of release 0.6. No release had it.

**How it showed.** A meter that has had no reading is handed over at 30,000, and then again from an older list at 20,000. A station's frames in between were delivered, although the other system had delivered them. Release 0.6 promises that those counters are closed for good, and the promise had been given an exception.

**Cause.** [The fix](high-counter-cannot-be-corrected.md) for a handover that was too high took any lower handover for its correction. An older list looks just the same.

**Fix.** Only a put with `reopen`, which is `--reopen` in the commands, opens them. The promise reads as in 0.6 again.

**Tests.** `TestTheRightHandoverMendsOneThatWasTooHigh` in `internal/core/shard`, and `TestOnlyAHandoverThatAsksToOpensWhatTheFirstHasClosed` in `internal/core/registry`.
