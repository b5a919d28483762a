# A check of five fixes to forks, second passes and forwarders

A model that wrote none of them checked these. "Before" is the same tree with the first four fixes taken out. Release 0.6 was not run.

## 7bff77930: a leader of two voters forks early

- **A plain loss held.** Three nodes had `--keep-vote 5s` and 100 readings a second. One lost its vote, another was killed, and the loss was accepted. In two runs of about 4,000 readings, a table, a running `tail` and the feed each had every reading once. One of those runs used a build that prints its choice, and four of its eight shards forked early.
- **The fix works on real processes.** With `experiments/finds/testdata/passcheck/vouch-replaces-leaders-entries`, consumers missed 74 of 210 readings before, and none in two runs after. Its control passes before too.
- **The replaced test is as strict about repeats.** But nothing failed when either the condition on the leader or that on the term was taken out of `ledPairToTheEnd`, among the tests of forks. Two new cases of `TestNoForkComesBeforeEntriesThatAreNotInDoubt` each fail without one. The leader's test now asks for the exact place of the fork, and for every stranded reading.

## f7f5214ae and 4b85793be: foreign copies, and passes beside a cut link

Random frames of the fleet's size were the noise. By a build that counts them, about two thirds of the pool's looks at strays were then for copies that look foreign. At 2,500 a second, a node's queue held about 2,400 of its 262,144 places.
Both programs ran at once on four shared cores. CPU is that of all nodes in 10 s. In the runs with no cut, one node was then killed while 300 frames' copies came in pairs.

| nodes | cut links | noise a second | CPU before | CPU after | passes owed under load, before and after |
|---|---|---|---|---|---|
| 3 | none | 4,000 | 8.1, 7.6 and 7.8 s | 7.9, 7.7 and 7.6 s | 0 and 0 |
| 3 | none | 8,000, too much | 7.0 s | 6.5 s | 14 and 18 |
| 3 | none | 12,000, too much | 6.9 s | 7.3 s | 18 and 18 |
| 3 | 1-2 | 1,000 | 5.7 s | 5.8 s | 0 and 0 |
| 4 | 1-2 and 3-4 | 1,000 | 5.8 s | 5.6 s | 0 and 18 |

The last row is the documented cost: about 10,000 reports were searched again. Those passes ended within 20 s of the noise, with the links still cut. Every other pass ended too.
All 300 pairs got their readings in every run, except where the first copy had lost its end and two bytes of its address. There 288 did before and 294 after, twice each, and 291 with no kill. So this does not show the gain of f7f5214ae.

## 935d3b0e6: an older restore's gap

A station was away during a first restore. It answered after the next backup, from which a second restore was made. Neither restore read the table.

| forwarder | missed | twice |
|---|---|---|
| unchanged, also with the station away until the second restore | 0 | 0 |
| before, with its two days cut to a second | 0 | 214 |
| after, with its two days cut to a second | 0 | 0 |

## 67779e057: spellings of a password

The real forwarder ran against PostgreSQL 15, with three right and four wrong or empty passwords. Each wrong one ended it with "password authentication failed". No password was in its log, the first node's or `status`.
`FuzzAPasswordIsTriedAsItsFileHasIt` found nothing in 65,000 inputs.

**One fault, mended.** Behind PgBouncer, a later spelling's refusal [hid the real reason](../bugs/odd-passwords-are-refused.md) for a failed login.

## Not checked

- The Kafka forwarder's reading of an old gap.
- A queue of strays that is half full, which these cores cannot reach.
- A leaderless shard beside a cut link, on real processes.
