# More seeds for release 0.6

These sweeps of the whole-node simulation follow [the first ones](seeds-of-release-0.6.md).

## Failures

Each seed passes on its own commit with its fix applied.

| commit | test | seed | cause |
|---|---|---|---|
| 3315c11d | overlapping | 87102706 | One meter that counted again [spent what other meters' late frames needed](../bugs/one-address-drains-old-counters.md). The fix changes the run before the failure, so its staged test is the better evidence. |
| 3315c11d | `two` | 87000446 | The harness called a shard stuck that searched at its full rate. See below. |
| 3315c11d | single | 87103334 | The same. |
| 2ef0d039 | `two` | 87004634 | The same. |
| 2ef0d039 | single | 87105374 | The same. |

### Shards that were called stuck

After a leap, the harness gave a shard about 20 s to try the keys from before it. In these runs the operator went on changing sessions, and each change rightly began the far searches at its address again.
87103334 was also among the one run in a hundred whose searches have their full length, which is 32 times the others'. Each leader searched at its full rate, and caught up once it was given the time.

The first mend counted the 20 s from the last put at an owed address. That was a wrong guess: the two seeds of 2ef0d039 then broke its other limit, of 5 s for one try.

Now a shard may pass the limit while its leader gives the kept frames all the work that it may. But such a run does not end until every shard has caught up, which must take under 160 s once the traffic has stopped.
The shard's invariants also say now that frames age by the oldest stamp that is due.

| planted bug | single-fault seeds that the old check failed | and the new one |
|---|---|---|
| The oldest stamp is never cleared. | 11 of 80, in the first sweeps | 40 of 40 |
| The leader never says how far it has come. | 4 of 40 | 4 of 40, two of them later in the run |

The first trace also led to a bug of the product, in which [an endless search stopped all expiry](../bugs/endless-search-stops-expiry.md). The two seeds of 3315c11d pass the new check without that fix.
