# An erasure takes the next seconds' verdicts too

This is [fixed](../erasure-epochs.md), by marking the earlier verdicts and not the later ones.

**How it showed.** In [the seventh release check](../runs/seventh-release-check.md), meters were erased and registered again at once. Their new readings came, but the verdicts of up to 4 s after the erasure were withheld.

**The cause.** An erasure covers a meter's verdicts up to one place in the feed. The damaged copies that the shard already holds get their verdicts later, so that place is fixed only once the last of those has one. Whatever is written meanwhile is covered too.

**The options.** These were weighed first.

| option | why not |
|---|---|
| Go by each report's time of day | A wrong clock would then let an erased frame through. |
| Wait only for the copies that show the meter's address | A copy with a damaged address can still be repaired, and its verdict then names the meter. |
| Mark each verdict whose copy came after the erasure | It changes a stored record, and every reader of it. No reading is lost meanwhile, and the error is on the side of privacy. |

**The test** is `shard.TestAnErasureSparesALaterVerdictWhileEarlierCopiesWait`.
