# Finds in the core, third round, at ec14d8fc

The tester was a model. No recorded run lost an acknowledged report that no accepted loss covered, or delivered a wrong reading, or one twice.

| find | harm |
|---|---|
| [held-passes-block-later-keys](../../bugs/held-passes-block-later-keys.md) | One dead node stops the second passes for new keys, and their readings can be lost |
| [restart-spoils-second-pass](../../bugs/restart-spoils-second-pass.md) | After restarts of all nodes, passes end without a few in a hundred of their readings |
| [subscription-misses-reopened-parent](../../bugs/subscription-misses-reopened-parent.md) | A running subscription misses readings after an accepted loss |
| [guessed-time-takes-later-key](../../bugs/guessed-time-takes-later-key.md) | Garbage, after a change of a disabled device's AppSKey and a gateway's reboot |
| [two-old-survivors-never-rejoin](../../bugs/two-old-survivors-never-rejoin.md) | Two of five nodes stay apart for good |

## The checker's runs

`core3/checker` is [the earlier one](checker.md), with the step `spoil N SEED`, which damages single files, and a subscription that outlasts a loss. `draw.py KIND SEED` prints the flags of a seeded script.
Its runs had about 1.2 million reports, mostly at 300 a second, three runs at a time on four cores. They were at level 6, except for the three that began on 0.6 and some of those of `amid`.

| kind | what it does | runs | result |
|---|---|---|---|
| `loss` | Two accepted losses among three or five, with splits, and survivors that are cut off, damaged or restarted | 12 | 10 passed |
| `amid` | A loss amid a split, a growth, a shrinking, a drain or a new node, at round trips of 100 or 250 ms | 16 | 13 passed |
| `back` | The survivors' disks are put back after a loss | 4 | Passed with three replicas. The three with five ended in the last find, or were stopped |
| `files` | Single files are deleted, shortened, zeroed, flipped, swapped or put back | 11 | Passed |
| `grow`, `upgrade` | From three replicas to five and back, with disks that are emptied, put back, full or damaged | 5 | Passed |
| `mixed` | 0.6 and 0.7 side by side, at level 5 | 2 | Passed |
| `cuts`, `mix` | Two troubled nodes among five replicas, with timed verdicts | 7 | Passed |

Of the five other failures, two were readings of a second pass that came just as the checker stopped its readers, and one was a verdict whose reading the loss had taken.
In two the polite subscription lacked a few readings after a loss. They were probably in doubt, which the record did not show. It now replays those, and that has not recurred.
One of those two also had three meters `misfiled`, which looks like the first of the [open leads](../../bugs/leads-of-accepted-losses.md), and was not traced.

The record checks promises 1 to 4, and the order, replicas and accounts that the checker's page lists. After a loss it excuses repeats to subscriptions, and times no verdict. Nor does it time two faults during a growth.
It excuses 2% of the pairs, and all while passes are owed. It has no forwarder, restore, wrong clock or long wait.

## Meters' lives

`core3/lib/lives` gives each of thousands of meters a short random life of joins, lists, rounds of `sync`, disablings, changed AppSKeys, wrong counters, removals, erasures, backlogs and damaged copies. It prints the shortest that break a promise.
Over 30,000 lives held: with no faults, with kills, wipes and splits, across `cluster finalize`, and after a loss that took only some shards' changes (`lives-with-loss.sh`).
Beside the finds it met only `unseen-change-of-keys`, lone `plain` frames with far counters, and what level 5 is known to lack.

## Leads

- By the code, a link that stays cut holds the second passes of both its ends for as long as it lasts. The manual speaks only of one that keeps breaking.
- By the code, no node gives a ticket if each has some cut link, which takes trouble at only two of five. Imports and `sync` then wait.
- By the code, a cold session cannot wake while its shard's table of kinds is past its usual limit, if its own kind has been freed.
- By the code, a reader ends with `OUT_OF_RANGE` if one replica lacks its history, and the others do not serve it for 10 s.
- Not tried: two calls on one meter at once, forwarders across an accepted loss, and a loss that takes all replicas of some shards.
