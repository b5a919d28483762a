# Answers that claimed more than was known

Testers, which were models, found these on real processes of ca0658d6. [Overdue readings](overdue-by-intervals.md) have their own page.

**Airtime.** `report` credited 20% to 100 meters that had all retried. Nothing measures a skipped retry, so the saving is gone from the text, the plots and the page.
Removing its JSON keys and CSV columns would break scripts, and 0 would be a claim too, so they are null and empty. The shards still count airtime, for a later measurement.

**"No leader" during a rebuild.** The guess was a change of leader between two nodes' answers. Twelve nodes with a zone killed showed another cause: 2 of 241 statuses said `unavailable`, for 12 and 15 shards.
Their leaders were not `ready`, because that also waits for a change of membership. A replica now says whether it is `current`, and a leader that is so serves.
The guessed case is covered too, if a current replica of the newest term names a node that answered in an older one.
That left 1 of 340 statuses. It came from a node that had run for 0.1 s, and had yet to meet a leader, so such a view now gets a second opinion.

**A consumer's lag** ran from its first reading in doubt, and so included all that it had confirmed since. It is now the unconfirmed readings and those in doubt. The old figure is what fills disks, so it stays as `kept`, and the alert uses it.

**What has been deleted.** A history took the latest time in the feed's oldest block, which on a quiet shard is the newest reading. What has expired by age is now bounded by `--history`. The block is still used for what went early for room.
A backlog or a slow consumer leaves older readings, so the note says "may have been". `explain` uses the same bound, unless a lower counter was heard since.

**A meter that returns** with too few counters used, or in a new session, left no gap in its history. Those readings are now worked out from the two readings around the silence, as the accounts do.
Storing each meter's silences would also cover one whose first reading has expired, but would cost memory for every meter. The history says "at least" there.
Going by the present interval [proved wrong](bugs/history-invents-overdue.md), so the reading that ends a silence now carries it.

**The worst-served meter left the list when it joined again.** Its two sessions are usually in different shards.

| option | why not |
|---|---|
| List replaced sessions too | A meter would stay listed for a week, however well it was served. |
| Ask for each replaced session's successor when listing | Stale ones would crowd a shard's 20, and each look-up is an entry in a log. |
| Hand over the whole window | It takes 32 more bytes for each session. |
| Hand over three counts with the put | Chosen. They lie in bytes of the ledger that are free until the window has filled. As they leave the window, the losses are taken to be evenly spread. |

One reader of those bytes had relied on their being zero, so a late reading after a rejoin counted tens of thousands as lost. The simulation's check of the accounts found that on eight seeds.

**Exit codes.** Devices that have not joined, are disabled or are multicast groups send nothing, so leaving them out is no undone work. Nor is a bad row that the user asked to skip, or a removal that is repeated.
