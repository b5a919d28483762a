# An erasure took its keys' next holder's reports, and an emptied shard lagged in its epoch

These were `erasure-withholds-heirs-reports` and `emptied-shard-lags-in-epoch`, which [epochs](../erasure-epochs.md) had left.

**The invariant.** Erasing a meter takes what was heard under its keys before they passed on, and nothing from after the call that passed them. That bound is fixed at the handover, and no later outage, split, loss or restore moves it.

**The cause** of the first was that each erasure worked the bound out again, from whatever was left.

| case | mend |
|---|---|
| After an outage, the mark was dated back by a clock that had stood still. | The ended row has the handover's time of day, in six bytes that were zeros. The shard's clock still bounds it from above. |
| A sealed shard has no rows. | Live shards erase first, and their results name the epoch that the handover ended. A child's clock would not do, since an emptied child's begins again at 0. |
| The handover's entry had been forgotten, which looked like one that was never made. | The head has the time of the last such entry. The floors have passed all that it would cover. |
| The row had gone, but the home lists it for up to a day more. | The row stays while its handover is listed. After that, the heir's key gives the listed id, which shows the handover. |
| A restore repeated the erasure on a backup from before the handover. Reading found this. | The erasure's record has the handover's time. |
| A repeat, days later, moved the first erasure's addresses up to itself. The property test found this. | An erasure that is over three days old leaves its addresses in its place. |
| A handover of level 4 ended no epoch. | Its shard ends one as it rises. |

One thing is covered less than before. If keys pass on only after the former meter's row has gone, and that meter is erased in the day for which its home still lists it, its unexplained reports are no longer withheld by address. The manual has always said that a removal forgets the addresses after three days.

I also thought of letting a second pass read the reports that are withheld by address, and leaving all to the epochs. It is one line, but it would keep an erased meter's frames again, and does nothing for the reports whose frames are blanked.

**The emptied shard.**

| option | finding |
|---|---|
| Have `accept-loss` bring the survivors' latest epoch | A survivor that has restarted without a quorum has not applied its log, and knows too early an epoch. |
| Refuse damaged reports until the others have answered | One shard that stays down would stop another. |
| Date its reports by their wait until it has heard | That loses 15 s, and 7 minutes in a second pass. |
| **Give each era of the offsets a range of epochs** | Chosen. Every erasure needs every shard, so those that an emptied one missed began before its loss. Its leader begins the era's first epoch before it takes a report, and asks nobody. |

A range has 4 million epochs, and 512 eras have one. Beyond either, a shard catches up with its node's others as it did before. After a loss or a restore, a repaired frame's entry is three or four bytes longer.
The lag had hidden a leak. An emptied shard knew of no erasure, so it flagged no backlog, and a report from before an erasure with a damaged address gave its reading once the shard had caught up. A shard that skips an epoch now flags as if it had just had an erasure.
A held copy's epoch now goes by its number and not its time, since the first reports can share an entry with the epoch's beginning.

**Suspended passes.** Refusing a result that was begun too long ago does not work. The report's shard and the keys' shard have no clock in common, and a result that is suspended on its way has already stated its wait. Only the epoch stays true.
So an erased meter's row now stays for three days from its erasure, and a report that precedes so old an erasure is left to the marks, whether or not that is still listed. I first kept the row for as long as the erasure, but a consumer that confirms nothing holds that up for good, which two tests showed.

**What is left** was not built, and is not known to lack a fix.

- `suspended-pass-outlasts-a-claim` now needs the erasure itself to come after the row has gone. A fix would have to tie a removed meter's EUI to its keys for good.
- `handover-overtakes-an-epoch` needs the command that ends an epoch to name the handover that it is for, and `Date` to cross that handover only for a later epoch.
- `suspended-pass-outlasts-old-erasure` needs a trace of each erasure of level 4, which would cover just the first epoch.

**Tests.** `shard.TestAnErasureEndsWhereItsMetersKeysPassedOn` drives the real registry through handovers, late and repeated erasures, splits, outages with restarts from images, uneven histories and emptied shards. Restores have a staged test beside it.
The older property test has lost its excuse for heirs, and now empties a shard too. The frozen logs 356 to 361, of level 5, have new hashes.
