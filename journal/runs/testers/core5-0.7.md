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

## Leads

- `forward network-server --replay` took 2 to 3 minutes for 10,000 to 15,000 readings of 16 gateways, on busy cores. The pace of one busy meter does not seem to explain all of that.
- An import of 2,000 meters took up to 30 s beside a dead node, on starved cores.
- Not tried: the find with a topic, two calls on one meter at once, a loss while stations still send again after a restore, and a loss that takes all replicas of some shards beside forwarders.
