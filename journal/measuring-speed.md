# Measuring a machine's speed

## The problem

[The first design](work-follows-pace.md) judged a processor by how long work waited for it. Two fault tests failed on an idle machine.

- `TestSlowNode`, at 127,000 reports a second: receipts' p99 was 5.7 s at 40% and 8.7 s at 10%, from 9 to 12 s after the fault. The node needed a second for each of three steps, and the other two then had little room for the backlog.
- `TestOverload`: as an even overload ended, one node still had a queue of 1,059 ms while its peers had drained. It gave up everything, and took it back 2 to 6 s later.

A queue is late for a slow node, and wrong for a busy one. Every rule that told the two apart (the peers must wait under 50 ms, unless a bare timer is late, except just after a step) was a guess at the machine's speed.

## What to measure

Only the last row was built. The others were rejected by reasoning.

| measure | why not, or why |
|---|---|
| Time runnable but not running, from `schedstat` | A node has more threads than cores, so it also counts its waits for itself. Under equal quotas, the one that is full looks slower than those that are not. |
| The wall time of a fixed piece of work | It begins just after the process was let run, so it seldom meets a quota's pause. |
| The time to apply the same entries as the peers | It would see everything. But Go preempts long turns, and turns are long on the node with the queue. |
| **The CPU time that the node had, and the idle time of its processors, within its quota** | It is the same for an idle node and a full one. Other programs and a host's steal are simply missing from it. |

The cores are multiplied by a clock: the best of the last ten timings of a chain of 4,096 multiplications. A look costs 0.14 ms. Ten a second were 0.6% of a normal day's CPU, so a node whose work does not wait takes one.

A wait for a core now counts only under 80% of the peers' speed, and by the square of the shortfall: a quarter at 70%, once at 60%, four times at 40%. The node then gives up at once what its speed cannot carry. That replaced the three rules above, the timer's lateness in the beacon, and the fixed order of steps.

`TestOverload` is the hardest case for it, since three nodes share one processor. In 1,297 looks at which work waited over 200 ms, a node's speed was 1.0 of its peers' at the median, 0.75 to 0.79 at the first percentile, and 0.66 at worst. With the shortfall not yet squared, the evidence against a node peaked at 0.16 of what moves it.

## What each change gained

Three nodes of one core took 127,000 reports a second, and one was slowed by a quota. That is near all that two can take: with the node killed, p99 stayed at 0.4 to 0.7 s. Each figure is of one run, on a shared machine whose speed drifted by up to a factor of two.

| with | the last p99 over 2 s, after the fault: at 40% | at 10% | refusals at 40% | at 10% |
|---|---|---|---|---|
| The wait alone | 18 s, and the load had ended | Not run | 188,000 | |
| Speed | 9 s | 8 s | 13,000 | 73,000 |
| Refused reports are invited beside a standing queue while they are live | 6 s | 10 s | 41,000 | 52,000 |
| The shortfall is squared, and peers overrule sooner | Not run | 14 s and 8 s | | 265,000 and 103,000 |
| A new leader's credit starts afresh | 5 s | 6 s | 6,000 | 29,000 |

The two middle rows show no gain beyond the noise, and rest on their unit tests. Overruling sooner was taken out again. At 40% the node now decides 0.7 s after the fault, and its last leader has gone 1.5 s after it. At 10% that takes up to 2 s, and the peers decide.

I had expected the backlog to come from waste at the new leaders, but their profile in those seconds was flat. The credit was the cause: it had come to bind at the slow leader's pace, and held its successor to that for two more seconds.

Two later runs of the final code had their last p99 over 2 s at 7 and 8 s, with 15,000 and 57,000 refusals. `TestSlowNode` itself chose 104,000 reports a second on those cores, and passed with p99s of 0.54 and 0.48 s.

## What failed

- **A node that shared its core with two busy loops had 0.57 of it, and took a leader back after 2 s.** Its wait was short because it had shed the work, and its peers were late because they had taken it, which is the rule for coming back quickly. It now takes more than its speed can carry only while half of its supply is idle.
- **On a machine with no idle time, the supply is only what a node has used.** `TestStarvedNodeKeepsItsGroups`, which pauses a node between bursts, then failed three runs of three beside busy loops. A look with no queue now ends the evidence, since the node has caught up. Peers no longer overrule sooner a node that calls itself slow, which had shown no gain.
- A full node reads its sockets last, so its round trips reached 300 ms in the even overload. They no longer count against its link while its queue is the longer.

## The minute of refusals after an overload

That was the backlog. The test offers three times the capacity for 18 s, which leaves 930,000 reports at the stations, and those took 78 s at about 12,000 a second beside the live ones. Backlog is refused at half of the limit, by design. 6% of the refusals were `SHARD_UNAVAILABLE`.
The cluster then took 70% of what it had taken in the overload. With background work on one budget, the case `after-overload` of `benchmarks/run.sh cliffs` gave 96% in one run: 51,400 a second after 53,400.

## What is left

[A measure of room](room.md) has since dealt with the first four of these.

- Twelve nodes of 0.3 cores, on six cores with their load, showed nothing clear. From 10 s after the fault, p99 reached 2.1 s with a node killed and 1.7 s with it at 50%, and it was up to 0.8 s before the fault. A quota cannot be small enough for 25% or 10% of such a node.
- Six nodes of half a core took 81,000 reports a second with one at half speed, between runs of 208,000 and 108,000 without. The machine's drift hides the answer, and the aim of 85% is not shown.
- The clock does not see a neighbour that takes a core's caches, its memory bandwidth or its sibling thread. Such a node keeps its work unless its beacons stop. A probe that saw those would also differ between sound virtual machines. CPU time for each applied byte, beside the peers', is the next thing to try.
- In the simulation, 1 of 60 seeds of `TestFollowersTakeOverFromAStarvedLeader` leaves the two sound nodes with 5 and 7 leaders, 4 s after the third has fallen to 2%. Letting its peers believe a round trip of over 1 s, whatever speed it claims, changed nothing. By reading, a node that is silent most of the time is never counted as late, so it keeps its place in the plan.
- A node without `/proc` knows only its cores and its clock.
- Programs at idle priority make an idle node's supply look small. That moves nothing, but `status` understates its cores.

## The thresholds as built

A node gives up work if it is both late and slower than its peers. So nothing moves among equal machines, however busy they are.

Its *wait* is the time that a report loses there: the longest of the wait for a core, two syncs of its disk, and two round trips to its nearer peers. Its *speed* is its available cores times their clock. Those cores are what it uses and what lies idle, within any quota, so other programs and a busy host count against it, and its own load does not.

| the wait is over 200 ms | after | it gives up |
|---|---|---|
| For a core, at 50% of most peers' speed or less | 0.2 to 0.5 s | Its leaders, stations, searches and readers |
| For a core, at 60 to 80% of it | 1 s at 60%, and 4 s at 70% | The same, but it keeps up to half of its leaders while it keeps up |
| For the disk, and four times most peers' wait | 2 s, or at once if the disk fails | Its leaders and readers |
| For the link, and four times most peers' wait | 1 s | Everything |

Work that is short of CPU moves only if two peers can take it, and nodes of 0.7 do not count. A node that is too starved to judge itself is overruled once most peers have found its beacons 400 ms late for a second. After `--dead-after` without half of its leaders, a node gives up half of its replicas, down to a quarter, if others have the memory.

A node takes back a quarter of its leaders for each 5 s in which it waits no longer than its peers, and its stations last. It takes more than its speed can carry only while half of its cores are idle. If a step makes it late again, the next attempt takes twice as long, up to 160 s. It gets a quarter of its replicas back for each ten `--dead-after` without trouble. Until [an upgrade](../docs/upgrade.md) from 0.7 is final, it leads its whole share or nothing, and keeps its searches and replicas.

A follower that lags slows no commit. Its leader keeps [a bounded log](../docs/replication.md#the-log) for it, and breaks off a snapshot before the log fills the disk. [The journal](measuring-speed.md) has the measurements.
