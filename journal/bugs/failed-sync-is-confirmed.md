# A subscription confirmed the batches whose `Sync` had just failed

**Found** by a model, as a tester of the clients, on a disk that really failed a sync.

**How it showed.** `Run` ended with the error, but 26 to 40 readings were confirmed, not in doubt, and not in the file.

**Cause.** `Run` sends its last confirmations as it ends, and so called `Sync` again. Linux reports a failed write only once, so that succeeded. Two shards' calls side by side had the same hole.

**Fix.** The calls take turns, and the first error stays for the life of the `Subscription`. Shards that wait together share one call.

**Test.** `client`: `TestNothingIsConfirmedAfterASyncHasFailedOnce`.
