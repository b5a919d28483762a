# A check of dated erasures

A model that had written none of [the change](../dated-erasures.md) read it, and ran it on real processes for half an hour.

**Found.** The change had caused [`restore-keeps-the-earlier-mark`](../bugs/restore-keeps-the-earlier-mark.md) and [`slow-record-restarts-an-erasure`](../bugs/slow-record-restarts-an-erasure.md), which are fixed. [`repeat-takes-guessed-backlog`](../bugs/repeat-takes-guessed-backlog.md) is what it left of an older bug, and is open.

**Random runs.** About 20 runs had three nodes, 30 meters and 300 to 500 frames each. The frames came live, as backlog, or as two damaged copies of which one was late. Between them came erasures, returns, joins, handovers, repeats, a split, kills and blackouts.
A checker then sought each erased frame among the readings and verdicts, and each other frame among the readings. After a restore it required only the intact frames of current sessions.

| the cluster | the result |
|---|---|
| Level 6, also after a scheduled restore, or an accepted loss with all erasures repeated in any order | Nothing was served or lost wrongly. |
| A backup by hand, with the repeats before or after the opening, and then a split and restarts | The same, also after a second restore. |
| Level 5 with this release, and upgrades that were made final halfway | The same, but for the first bug above. |
| Level 5 with nodes of both releases | All nodes gave the same readings and verdicts. One damaged reading was lost, in the story of `repeated-erasure-after-split`, whose fix needs level 6. |
| A restore of records that 0.6 had written | 27 erased readings went to an heir, and 10 of the heirs' were lost. Release 0.6 restored the same run with just the same 37. Records from a cluster of both releases showed the same two faults. |

**The same bytes.** A patched build saved the image before and after each of 13,325 entries that the model of erasure wrote at level 5. Release 0.6's code gave the same image and the same records for each.

**Other tests.** The simulation's tests of erasure passed with `-seeds 4000` from 8001 and from 9001, and `TestSingleFaults -mix backlogs` with 300 seeds from 7001. The 16 scripts in `erasure/` passed, and so did five of earlier fixes.
`old-erasure-blanks-damaged-copies` could not run once, on a busy machine, since some of its control meters' readings did not come. The reason was not traced.

**Changed tests.** None is less strict, except that the two-shard property test newly excuses a meter that is erased after its removal has forgotten its keys. The manual names that case, and two wider excuses have gone.

**Not tried.** Wrong clocks, cold sessions, twins, anything that takes days, going back to 0.6 with stored data, and `test/faults`.
