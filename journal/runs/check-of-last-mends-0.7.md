# Check of the last mends for cut links, and of three changed tests

A model tested them on real processes, beside release 0.6 (db888d70).

## What it found

[An end that was upgraded during a cut spoiled second passes](../bugs/end-upgraded-during-cut-spoils-pass.md). That is mended, and all 400 frames then had a reading.
With the far end left at 0.6, 607 of 800 frames had one, as with 0.6 on all nodes.

## What held

- With a link cut, a forwarder's planned stop left nothing in doubt, and twelve new subscriptions started.
- A third node's clocks are read before the ticket is given, so such a ticket orders calls as any other does. That was only read.
- A restore's refusal names the host, port and database, and no password. Its two tests pass.
- `TestAnEndOfACutLinkSendsConsumersElsewhereAtOnce` asks for all three clocks from every node, and still bounds the wait.
- `TestATableAndATopicGoOnPastLostReadings` has the same workload, kills and counts.
- `TestMetersWithNoAppSKeyAreDeliveredAsCiphertext` still needs a verdict for each report, and exact numbers of readings. It allows a second verdict, as the promises do.

## What it did not try

Five real nodes, a third node of 0.6, going back to 0.6 during a cut, `test/faults` and the whole simulation.
