# Grouping copies, and when to search them

About one damaged copy in twelve has a damaged address, and is stored by the wrong shard. It must still
meet its siblings, with no station clocks, while a quarter of all receptions are noise that has none.

## Where copies meet

| option | verdict |
|---|---|
| Group every copy by channel and time first | Rejected on paper: two replicated writes for every report, and it needs clocks |
| Repair the address at intake | Rejected on paper: it puts a search before the acknowledgement, and fails for just the copies that need siblings |
| A rendezvous for each band of content | Rejected on paper: 8 to 16 messages a copy |
| An index of content bands at the node that holds the copy, then one message to a node chosen by frequency and spreading factor | Chosen |

The channel is the one thing that all copies share, whatever became of their bytes. There are only a few
dozen channels, so on a cluster larger than that, some nodes gather nothing.

`sim run` as a share of `sim score` on the same log, on one machine. Logs are of a total storm, 10 to 12 s
at 1,500 to 3,000 readings a second, with 5,800 or more lost readings:

| | `lean` | `strong` |
|---|---|---|
| 3 nodes, 25% noise, one killed | 100.0% | 100.0% |
| 12 nodes, 25% noise, one killed | 99.6% | 100.0% |
| 3 nodes, 25% noise, one killed, 27 million meters, a new seed | 99.9% | |
| 3 nodes, no strays | 97.0% | |
| 12 nodes, no strays | 95.7% | 99.6% |

Strays are worth 3 to 4% of `lean`'s recoveries. `strong` hardly needs them, since it solves most damaged
addresses from one copy.

The first cluster dropped copies that tested as noise. Then 7% of `lean`'s real damaged copies did so,
and were lost to their siblings. They now join groups, and are only never searched alone.

## When Full runs

It first ran 40 ms after Quick. Most of those searches are needless, because a clean copy is on its way.
By our estimate, a total storm at 30,000 readings a second would have spent 2.5 cores on them, against 1.1
if they waited.

So Full waits a second, which with 3 s of lag still fits a 5 s receive window, and so do strays. Sensing
idle CPU was the alternative. We preferred a fixed ration of early searches, about 2% of a worker, since it
behaves the same on a shared machine.

The price is latency for readings that only Full recovers. On a normal day they are under 1%, and the
delivery p99 stayed near 70 ms with the ration cut to a tenth. In a total storm they are 2 to 3%, and the
p99 is 1.06 s. A regional storm is on the edge: 146 ms in one run, and 1.1 s in another with noise.

Our first ration had the highest priority. A test with slow searches showed it starving the promising
ones: 120 of 300 missed. It now has the lowest, and every search also waits in a patient lane.

At 612,000 reports a second on 12 cores, searches took a third of a node that was refusing reports.
Lateness in our own queues could not show that, since the searches were getting their CPU. So intake now
says when it is busy, and all Full searches then share the ration. They do not stop altogether, because
a slow disk also makes intake busy.

### Sooner

The second of waiting made the delivery p99 1.05 s in a total storm. We had never looked at the lags.
Full searches for each transmission in a storm, by how long they wait after the first copy:

| wait, ms | 0 | 30 | 100 | 200 | 400 | 1,000 | 3,000 |
|---|---|---|---|---|---|---|---|
| searches | 0.360 | 0.262 | 0.179 | 0.146 | 0.127 | 0.118 | 0.115 |

So 400 ms costs 8% more than a second, and no wait that fits the 100 ms target saves much. Running Full at
once triples its tag trials, which the budget cannot pay, whatever it costs in CPU. That leaves making
the late readings fewer than 1% of all, which is 2.7 points of the lost ones. Two things were late:

| | before | now |
|---|---|---|
| Found only by Full | about 5 points | 1.7: Quick goes deeper than Full did (see `counters-and-habits.md`) |
| Found only at the rendezvous | 1.5 to 2, by estimate | prompt: a stray leaves as soon as Quick has no likely candidate |

Early strays are about three times as many, most of them needless, and took about 1% of a node. With 27
million meters at 30,000 readings a second, the p99 went from 1,069 to 87 ms (534099f against ec040db), and was 67 to 79 ms
later. With a node killed in a 12 s run it is 215 ms.
`strong` still leaves 8 points to Full, so its p99 in such a storm is the 400 ms wait.

Early Full searches on `lean` now count tenfold against their ration. At the old rate, and the new depth,
they would have spent a trial for each transmission, nearly all for nothing.

### An even rendezvous

Rendezvous hashing dealt the 48 channels 19 / 14 / 15 to three nodes, and 0 to 4 each to 24. Dealing them in
turn is exact. The price is that a death moves most channels, but held strays were already sent again
when their gatherer changed. Hashing by content would be even for any channel plan, and needs several messages
a stray.

Our guess that this caused the busiest node's 17% was wrong. On one quiet machine the old code's busiest
node was 2% over the mean in a total storm, and so is the new one's. The 17% was from a single run on three
virtual machines, and we have not explained it.

## Memory

The limits allowed 120 MB on paper, and more in truth: queues kept groups alive after the index had
dropped them, and a group that kept gaining copies kept all its old ones. Now only the index holds
copies, queues hold their numbers, and a test fills both parts with the dearest copies and reads the heap.

The worst copy costs 600 bytes and a usual one about 340, so the limit is only 45,000, where a storm with noise
and a node down brings about 28,000 a second. It works because most copies are of no use after 400 ms, and
the index forgets by kind before it forgets by age. Recovery in that storm was 64.2%, against 64.5% with
no noise and no kill.

Dropping a repeated foreign copy first made its twin impossible to find, since the index's cells led to the
newer one. We saw that on rereading, and no measurement had shown it.

The limit on held copies was for the whole cluster, so 24 nodes had no more room than three. It now
follows from the number of replicas on a node.

## A wrong verdict

On 12 machines, one report in 35 million got the verdict of another meter's reading. The meters shared
an address, and the test for "a copy of this frame" was the one for grouping, which passes a stranger
about once in a million. That is harmless where the tag judges afterwards, and a verdict has no tag.
Verdicts now use exact binomial thresholds for 10⁻¹⁵. At most 5 real copies in 2,000 fail that, and are
called unrecoverable although their reading was delivered.

## Memory under a limit of 100 MB

The limit was later made a share of the machine's memory.

| part | limit | with 40-byte readings | when it is full |
|---|---|---|---|
| Held in the shards, for up to 4 s | 60 MB | 250,000 copies: in all on three nodes, and in proportion on more | Damaged reports are refused, and stations send them again |
| In the search | 40 MB, of which 13 are fixed | 45,000 copies a node | Copies are forgotten sooner: first those over 10 s old, then noise and explained ones, then lone strays, then the oldest |

So three nodes take about 60,000 unexplained copies a second. A storm everywhere with 25% noise brings
about 40,000.

Live heap for both parts on each of three nodes, from heap profiles (`reweave sim run --pprof`, 2M meters):

| load | MB |
|---|---|
| A storm at 30,000 readings a second, 25% noise, one node down | 41–45 |
| A flood of 85,000 foreign frames a second, of which many are refused | 56–69 |
