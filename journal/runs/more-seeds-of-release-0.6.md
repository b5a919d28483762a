# More seeds for release 0.6

These sweeps of the whole-node simulation follow [the first ones](seeds-of-release-0.6.md).

## Failures

Each seed passes on its own commit with its fix applied.

| commit | test | seed | cause |
|---|---|---|---|
| 3315c11d | `two` | 87000446 | The harness called a shard stuck whose searches the operator kept beginning again. See below. |

### 87000446

After a leap, the harness gave a shard 20 s to try the keys from before it. Here the operator went on changing the sessions at two addresses for 19.1 s, and each change rightly began the far searches there again.
The leader searched at its full rate, and handed the oldest stamp on eight times. With the check turned off, it caught up about 3 s after the last change, and the run passed.

The 20 s now count from the last put at an address that has the oldest stamp. The shard must still hand that stamp on every 5 s. The shard's invariants also say now that frames age by the oldest stamp that is due.

| planted bug | single-fault seeds that failed before | and now |
|---|---|---|
| The oldest stamp is never cleared. | 11 of 80, in the first sweeps | 40 of 40 |
| The leader never says how far it has come. | 3 of 40 | The same 3, at the same entries |
| Each try calls for another after 2 s. The limit of 16 tries makes this harmless to expiry. | 0 of 40 | 0 of 40 |

The trace also led to a bug of the product, in which [an endless search stopped all expiry](../bugs/endless-search-stops-expiry.md). The seed passes with the new check, both with that fix and without it.
