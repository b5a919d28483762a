# A check of the changes for speed and features in 0.8

A checker that wrote none of them read the changes from 860b9b12 to 16ca8120. The checker is a model. It read every changed or deleted test, every cut in the manual, and the new rules for work that can wait. It ran no cluster under load, and no fault test.

## Changed tests

No fault test had its limits, timing, workload or seed changed. Most other changes follow a new signature, or assert more. Four had lost something:

| test | what was lost | now |
|---|---|---|
| `admit`, the model of a backlog | It bounded the load, and then only the lines. With a node's crowding left out of the rule, the whole package still passed. | A new test fails without that rule. |
| `infer`, the glimpse | Its 1% of wrong frames counted only the likely ones, and nothing bounded the others. | They have a limit. |
| `shard`, the ledger | Its case of 200 counters got a further reading. | Both cases run. |
| `secondpass`, the rests | The test went with its rule. A round that kept failing, as beside an absent replica, was then repeated within 8 s however dear it was. | Its author brought back the rule and the test (c711a390). |

These remain looser, since the product has changed:

- **A glimpse is wrong more often.** The limit on all wrong frames was 1%. It is now 1% for likely ones, and 6% for unlikely ones, or 50% of lost tails. The most that was seen is 4%, and 40% of lost tails. Each costs a trial of the risk budget, so the cap is as it was.
- **Lessons.** The floor fell from 3,000 to 1,200 in 10 s, with the rate.
- **A late node gives up work only if it also measures as slow.** Its tests now supply a speed. None shows a move for CPU beside nodes of 0.7, or a node that settles at the first two steps. [The known issues](../../docs/known-issues.md) have the gap.
- **A backlog's load** had to stay under 1.15 in the model. Its wait in the node must now stay under 0.6 s, since it is meant to fill the cores.
- **The rests of fits and of fetching history** had tests of their own. The budget that replaced them is tested, but no unit test shows that those two pay into it.
- **The migration's test** now always has 0.7 rewrite its data twice. The manual asks for a second round only if a node refuses the first, so no test shows any longer that one usually suffices.
- **`BenchmarkTools`** ends a forwarder's time at its own count, which is sooner than its confirmation. Its figures compare only with runs that use `-earlier`.

Three expected failures of the simulation became ordinary tests, on two or three seeds each, where they had searched more. The rebuild over thin links must now pass at its old load, and its known bug is expected at a heavier one. The test of an ignored gateway may now start a second forwarder, but it still accounts for every reading.

## The manual

Three cuts had made a statement false:

- After an outage, a meter was said to wait for the network server's forwarder for at most five minutes. It can wait four times as long as the outage lasted.
- An erasure was said to allow for any single wrong clock. It is promised only for one that is ahead.
- A backup was said to hold no reading but the unconfirmed ones. It also has those in doubt.

Over twenty rules had gone, or lay only in the journal, although an operator needs them. They are back. Among them are that no kept frame expires while timely keys are untried, the limit on passing keys on, what `--settle-late` does, that a restarted broker leaves readings unchecked, and the risk of a restore that the cluster does not know of.
The page on testing moved whole to `test/README.md`. Beside nodes of 0.7 a reading may lack its external id, which the manual now says.

## Level 6

`experiments/shardlogs/run.sh` found 8 of this tree's 3,754 logs that differed from 0.7's result. All 3,321 logs of 0.7's own tests agreed.

| logs | what they have | can a node propose it? |
|---|---|---|
| 5 | A meter of version 3 | Not beside 0.7. This release's registry refuses it until the upgrade is final, on a put and on a change of settings, and 0.7's refuses it as unknown. |
| 1 | A `conformant` meter | The same. |
| 1 | A packed import | The router packs only once the topology is at level 7. |
| 1 | A fork as the first entry | Yes, in a shard that begins again after an accepted loss. |

The first three can reach a shard in the moment before it hears that the upgrade is final. No node of 0.7 takes part by then. The script now leaves out those three tests.

Release 0.7 gives a shard no level until the entry after its forks, so only the image between the two differs. The comparison's hash is cumulative, which hid that they agree afterwards. It now begins after such forks. On 144 logs that began with one or two, the releases then agreed byte for byte.

With both changes the script passes at f43cb29a, on 3,321 logs of 0.7 and 3,732 of this tree.

## Work that can wait

**One bug was shown and fixed.** A batch was checked for erasures as it was filled, and then waited for its labels, for up to 5 s at each frozen replica. It was sent even if an erasure had returned meanwhile. Its reader is now told to ask again (`TestABatchThatWaitsForLabelsThroughAnErasureIsNotSent`). This was shown on the feed server alone, and not on a cluster.

No deadlock was found: no turn spans a wait for a peer or a client. A line of backlog is bounded by its shard's credit and by 0.6 s. The caches of packs and of unexplained verdicts are bounded in bytes and in time, and erasures are applied after them. The index of labels is dropped at a purge.

These come from reading alone:

- A stream that begins over 32,768 records behind counts as behind, even if it has only moved in a failover. In an overload that can be under a second of a shard. All such readers then share as little as 5% of the cores, and may stay behind while the overload lasts.
- A kind's debt has no floor. An urgent snapshot pays without waiting, so on a crowded node other rebuilds then wait for up to twenty times its work, divided by the cores. They still write once in 2 s.
- A shard's index of labels is made anew after each 65,536 changes. So a large import beside a running forwarder can read the archive many times, in spare time.
