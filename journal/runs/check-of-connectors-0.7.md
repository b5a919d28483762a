# A check of the fixes to the forwarders, `tail` and `consumers skip`

A model that wrote none of them tested af6eddf0, a72521e2, dc73a381, 57638823, 9a1bc9b1, 7be69f2e, 88d8e326, 580cef99, 66ea970d, 85d7e44d, 114dd493, 63aedf4d, f4e70ed0 and aed6b1f6, on four cores of a busy machine.

## Found

- dc73a381 [stopped a slow store behind a thin link](../bugs/thin-link-stops-slow-store.md). That is mended, though such a store is still much slower than with 0.6.
- Three limits of the fixes now have expected failures: [a held commit](../bugs/held-commit-outlasts-erasure.md), [a short block](../bugs/skip-overlooks-short-block.md), and [another role's session](../bugs/other-roles-pooled-restore-holds-readings.md).

## What held

- With nodes of 0.6, `forward http` met a receiver that answered 429, 503, 500 and 413 at random, while a node was killed. With and without `--discards-repeats`, all 9,000 readings came once, after a replay of 212 in doubt. Until that replay, each meter's came in order.
- With nodes of 0.6, `tail` got four signals beside a paused reader, on a pipe, on a socket, with `--audit`, and as a subscription. Each run ended in 2 s. Of 12,000 lines none came twice, and only the subscription lacked any, which were in doubt. It exits with 0 even so, and the next run names them.
- Each of these failed with its fix taken out: `TestSkipStopsBetweenTwoLosses`, `TestTailStopsAtItsLastLineThoughItsPipesReaderHasPaused`, `TestAStoreGetsNoReadingThatWasErasedWhileItStalled`, `TestATransactionThatWaitedStoresNothingThatWasErasedMeanwhile`, `TestAReplayOutwaitsABusyReceiver`, `TestAConnectionThatARestoreHasLeftIdleHoldsNoReadings`, `TestAStandbyAwaitsTheTriggersOfAPlainDump` and `TestADatabasesCertificateIsJudgedAsLibpqDoes`.
- Before the mend of the thin link, these passed: all of `internal/forward` with `-tags integration`, its packages `kafka`, `postgres` and `webhook`, and the scripts of `connectors` and `targets`. So did the tests of `skip`, `tail` and consumers in `test/commands`, and four of consumers in `test/faults`.
- After it, the stores' chief integration tests passed, as did twelve scripts of earlier fixes, and the simulation's tests of subscriptions, stalled consumers and erased readings.
- The existing tests that the fixes changed are as strict as before.

## Not tried

- A list of 4,096 spans in doubt on real processes, or across a restart or a split. That code was only read.
- Going back to 0.6, its stored data, and its forwarder on a cursor topic with the new anchors.
- The Kafka fixes and the standbys' turns beyond their own tests and scripts, and the simulation's random runs.
- By a reading of the code, a line of over 4 KiB can be torn if `tail` gives up on a paused reader.
