# The last check of the core, at c97b1982

The tester was a model. No run lost an acknowledged report that no accepted loss covered, apart from those that still awaited second passes in `ranges`. None delivered a wrong reading, or one twice outside a loss.
It found [loss-before-restore-stops-unnamed-table](../../bugs/loss-before-restore-stops-unnamed-table.md).

It added accepted losses to [the release check](../../../experiments/release-check/README.md), so that forwarders and their standbys go through those, alone and before or after a restore. `experiments/release-check/all.sh PROGRAM` repeats the check. It passed in 597 s on five cores, with the seed 3277797057.

## The runs

Every run had a new seed and a few very busy meters. Up to four clusters shared five cores, and at first six did.

| what | runs | result |
|---|---|---|
| `loss`, `loss-five` | 3, 2 | Passed |
| `loss-restore` | 3 | Two passed. One showed the find, so this scenario now names both tables to `restore` |
| `restore-loss` | 3 | Two passed. The first stopped, since the script did not expect the manual's error for an erasure beside an absent node |
| `two-restores`, `restore-five` | 2, 2 | Passed. The first of `restore-five` ran out of time in its check, and its saved record passed |
| `single`, `backlogs`, `deep`, `restore` | 1 each | Passed |
| `five` | 2 | One passed. In the other a subscription failed to start amid two faults and elections, which is `elections-restart-an-erasure` |
| `standbys` | 2 | It passed alone. With up to six clusters on the cores, 19 takeovers were late, and nothing was lost |
| `ranges` | 3, with one seed | One passed. Two failed, since second passes outlasted the wait of 100 s. On shared cores, 422 readings had not come when the run ended, and it is not shown that they would have. Alone, the last 110 came 3 s after the consumers had stopped. That fits `no-deadline-for-second-passes` |
| `core3/checker`: its own script, `mix`, `grow`, `loss`, `files` and `cuts` | 7 | Passed |

Five records were each doctored in 39 ways, and one of the earlier checker's in seven. The checks found every one.

The records cover promises 1 to 4, erasure, the replicas' agreement and the times of takeovers. They do not cover the risk budget, sizing, wrong clocks, upgrades, waits of over ten minutes, or history that expires beside forwarders.

## A false alarm with the seed 2098667127

A later `all.sh` failed in `loss`, because `tail --subscription` printed 127 readings twice. Another tester, also a model, traced it. The checker was wrong, and the product broke no promise.

| time | what the logs and the record show |
|---|---|
| 24.4 s | `tail` was killed. |
| 24.6 to 26.8 s | The 127 readings entered the six feeds. That was before the excused time, which began at 26.9 s. |
| 30.1 s | `tail` was started again. |
| 30.7 s | Node 3, the survivor, was killed. |
| 38.2 to 39.9 s | Nodes 1 and 2 opened the six streams, and `tail` printed the 127. So only those nodes stored that they were sent and confirmed. |
| 74.4 s | `accept-loss` gave up nodes 1 and 2. |
| 78.3 s | A new `tail` began each shard at the same offset as at 38 s, and printed them again. |

[`accept-loss` gives up promise 3](../../../docs/promises.md), and [readings may then be delivered a second time](../../../docs/replication.md#accepting-loss). The checker excuses a repeat of what a consumer got during a loss, but it had no times for `tail`. It now dates each line by the size of the file. The rule is unchanged, and the check for readings that come long after an erasure now covers `tail` too.

- The failed record passes once the lines of that one stretch are dated from the nodes' logs, and the check then finds all 39 doctored records.
- `loss` passed twice with that seed, on a program built from 50bbd6121, and each time the check found all 39 doctored records. The timing differed, so no repeat in those runs needed the new times. All 821 repeats of the subscription and 475 of the cursors file were first printed during a loss.
- `loss-restore`, `two-restores` and `single` passed with that seed, with `QUICK=true`.

## Leads

- `forward network-server --replay` took 2 to 3 minutes for 10,000 to 15,000 readings of 16 gateways, on busy cores. The pace of one busy meter does not seem to explain all of that.
- An import of 2,000 meters took up to 30 s beside a dead node, on starved cores.
- Not tried: the find with a topic, two calls on one meter at once, a loss while stations still send again after a restore, and a loss that takes all replicas of some shards beside forwarders.
