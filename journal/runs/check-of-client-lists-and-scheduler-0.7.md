# A check of five late fixes

A model that wrote none of them checked `4f234e39a`, `cc8ed0491`, `760ea5f65`, `6ca9ddb56` and `c5e3d20ce`, at `39251f602`. It found no new bug, and one change that needs a step of the upgrade.
Each fix's test fails with the fix taken out, and each bug's script passes. `go test ./test/commands` passed its 203 tests.

## A new report with a recalled one's id

- `TestReusedIDsGetOnlyTheirOwnAnswersAcrossRestores` is new. It mixes offers, withdrawals, receipts, refusals and restores on four ids, with 100 seeds. No answer went to another report, and the last cluster had every acknowledged one. It has one link, and never refuses a recalled report as malformed.
- A real station with 48 ids sent 2,732 readings across a restore. During the recall and just after it, a node was paused twice and one killed twice. No offer was refused, and each reading came once.

## A second node's word

A cluster of one node cannot be made. These held on nodes of this release, and on nodes of 0.6:

- `sync --once` with a disabled device that has a new session ends within a second, also with one `--server`, and with one node down.
- From a machine that reaches only one node, `meters set`, `meters remove` and `meters erase` work. So does `meters set --list` with a list that has keys.

## A backup after an accepted loss

Two losses were accepted in turn, the second while the scheduler was stopped. Each gave one backup, within 3 s of the opening or the scheduler's start. Five restarts of the scheduler gave none, and the first backup stayed.
Expiry was only read. A new backup dooms no earlier one that the next scheduled backup would have spared.

The tester's script is as strict as it was. With its scheduler stopped it still shows the bug, and its control passes. With a scheduler that goes on, a missing backup leads to the same final checks.

## A failed `Sync`

This was only read, beside its test and its script.

## Apostrophes

- Eight types, such as `'t Hooft`, `'+acme`, `''-a` and `'`, came back unchanged from two rounds of `meters export` and `meters set --list`, and from one in JSON.
- An external id loses one leading apostrophe, just as in 0.6.
- `FuzzAnExportedTypeIsReadAsItWas` is new, and ran on about 39,000 inputs. `FuzzList` and `FuzzRules` ran on about 2,600 each, which is few.
- A type that truly begins like `'+` must now be written `''+` in a CSV list or rules file. Otherwise the list renames it, and the rule no longer applies to it. An export of 0.6 has only one apostrophe there. The manual did not say so, and now does.
