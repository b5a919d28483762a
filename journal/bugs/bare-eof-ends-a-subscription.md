# A bare EOF ended a subscription

**How it showed.** `TestHoldersThatBeganAfterTheBackupGoOnThroughARestore` failed once under the race detector, because `Subscription.Run` returned `EOF`.

**Cause,** from reading gRPC 1.85. It repeats by itself a request that never reached the node. If that write fails too, the call returns `io.EOF` with no status, and the client took that for a refusal. The failure was not reproduced.

**Fix.** It counts as `UNAVAILABLE`, and is tried again. `TestACallWhoseWriteBrokeIsTriedAgain` fails without that.
