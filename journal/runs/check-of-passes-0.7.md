# A check of three fixes to readers, second passes and repair

A model that wrote none of them tested [subscription-misses-reopened-parent](../bugs/subscription-misses-reopened-parent.md), [flapping-link-holds-passes](../bugs/flapping-link-holds-passes.md) and [restart-spoils-second-pass](../bugs/restart-spoils-second-pass.md) on real processes. It found no regression.

## Readers after an undone split

Each run had nine consumers of 0.7 and the same nine of 0.6, and 60 meters. They were `tail`, `tail --subscription` and `forward http`. Some ran throughout, some were paused until the shard had been split again, and some had a receiver that refused or hung.

| the event | consumers of 0.7 | subscriptions of 0.6 |
|---|---|---|
| An accepted loss undoes the split, on nodes of 0.7 and of 0.6 | All later readings | Most miss the parent's 60 |
| A restore undoes it | All later readings | Most miss those 60, or end with an error |
| The same, and the lost reports come again with their old times | All later readings, and the 60 old ones are listed as in doubt | The same as without them |
| An accepted loss or a restore keeps the split | All later readings | All later readings |

No consumer got a reading twice or out of its meter's order. Those of 0.7 left nothing unconfirmed.

## Second passes beside a bad link

The link between nodes 1 and 2 was cut or kept breaking, and late copies were the only way to 400 readings.

| the nodes | while the link was bad | once it was mended |
|---|---|---|
| Five of 0.7, cut | 400, and no pass owed | 400 |
| Three of 0.7, cut, and node 3 is killed and started | 400, and no pass owed | 400 |
| Node 2 of 0.6, breaking | 400, with passes owed | 400 |
| Node 2 of 0.6, cut | None, with passes owed | 400 |
| Node 3 of 0.6, cut | 109, with passes owed | 372, and no pass owed |

The last row loses 28 readings, and does so in each of three runs. The figures are the same without the fix, and with 0.6 on all nodes, and a sound link gives 400. So it is release 0.6's loss, which lasts until the third node is upgraded.

The 1,370 lives of `restart-spoils-second-pass` also ran on three nodes of 0.7 with the link cut, and with it breaking. None broke a promise.

## Weak matches

`sim score` ran with and without the fix on twelve storms of about 2,500 lost readings each, in `full`, `lean`, `spread` and `plain`. Neither delivered a wrong reading.
Eight storms scored the same. Three with `--surprise rewrite` recovered 9 to 15 more readings, with fewer failed tag trials. One of `gas` readings in `spread` frames recovered one fewer, with 0.08% more trials.
Weak matches seem rare in these storms, and the machine was too busy to time the search.

## Tests and scripts

These passed: `internal/lab/sim/score`, `internal/core/infer`, `test/formats`, `test/commands`, 28 scripts of earlier fixes, and the four scripts of these. The new tests of `client` and `routing` passed ten times with `-race`.
Five tests of `test/faults` passed. The process of `TestOneLinkCut` was once killed from outside, probably by the tester's own script, and the test then passed twice.

The program `lives` now sets `AppSKeyReplaced` when a meter's key has really changed. Its checks are unchanged, and `guessed-time-takes-later-key` still shows its bug, so it is as strict.
It no longer covers a list that brings a replaced key without that flag, which the manual says is taken for a correction.

## Not tried

- The MQTT, network-server, Kafka and PostgreSQL forwarders across an undone split.
- A loss that undoes two generations of splits, or gives a child's number to another parent.
- An undone split under heavy load, and two bad links at once.
