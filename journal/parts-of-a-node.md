# The parts of a node

## Problem

`Node` had about 70 methods in one package, where every file could reach every field. `State.Apply` called the leader in
mid-step, and through it the search and the network. An acknowledgement came back through nested closures. An idle shard met
its deadline only because the placer happened to wake it.

## Apply returns events

`Apply` now fills a buffer that it uses again, and `Leader.Applied` reads it. A request has an id, and the leader returns
answers, copies to search and kept frames to read. `Tick` is apart from `Flush`, and has a timer of its own.
The feeds, the learner and the table of arrivals are still written in mid-step. They only take copies, and call nobody.

The leader now looks up counters and history after the whole entry, not in its middle. Only a copy whose meter delivers later in the
same entry sees a difference.

| option | result |
|---|---|
| Events as an interface, with a type for each | Not built: an allocation for each |
| Every replica records them, and followers ignore them | Built first. I guessed that it would cost 0.1% of a core. Three comparisons of whole clusters gave 3%, 7% and 3% more CPU a report |
| **Followers call `Follow`, which records none** | Chosen, since it can only save work. The figures are below |

## Packages, not files

Smaller types in one package would have left the arrows to discipline. With packages the compiler keeps them:

    node -> admin, steering -> hosted -> layout, peers
         -> searcher

`node` only wires. Three calls run the other way, as functions that it passes down: the mesh delivers messages, the router offers a request to the
local replica, and the metrics ask for the status. What divides the disk and memory went to `core/space`, and the gauge of load to `core/admit`.
A node calls itself through the generated service description, so a new call between nodes needs no forwarding method.

`hosted.Shard` is now the largest type, with nearly 40 methods. Its leader's part is a type of its own, `term`.

## Fitness and clocks

`core/fitness` alone decides whether a node leads and keeps its stations. Two lower layers still judge a disk for themselves: the log, to spend
fewer syncs, and each group, to choose whose vote to wait for. They stay, since the one acts between two syncs and the other inside
the consensus's own simulation. Their thresholds are now in `core/timing`, with their order asserted.

There is one source of time, `loop.Process`, and it has two readings. Whatever judges others uses `Awake`, which leaves out the process's pauses, or counts
ticks. Deadlines use `Now`, since a pause does not put them off.

## Measurements

Three nodes on one machine, `lean`, random payloads, with the auditor on and no violation. Before is bc3c2d2. After is that with only the events,
the split and the intake's [rule of shares](admission.md#one-rule-for-shares), and followers still recording events.

| load | | before | after |
|---|---|---|---|
| 30,000 a second, 4 cores a node, 10 s | µs a report | 42.3, 40.1 | 43.5, 41.4 |
| | recovered, % | 47.8, 47.8 | 47.8, 47.8 |
| A storm of 60,000 with noise, 1 core a node, one killed | µs a report | 17.5 | 18.8 |
| | recovered within 10 s, % | 41.7 | 30.7 |
| The same, two clusters at once, four runs | µs a report | 21.0 to 21.8 | 21.7 to 22.6 |
| | recovered within 10 s, % | 4.3 to 11.7 | 6.8 to 9.9 |

The overloaded runs queue for about 10 s, so a few percent of CPU moves their share a long way.

A fourth comparison, a storm of 20,000 a second on 2 cores a node, gave 75.8 and 72.8 µs before, and 77.0 and 72.5 after, with 65.7% to 65.8% recovered in all.
On a later commit, that load took 77.9 and 75.8 µs with followers recording events, and 74.1 and 77.2 with `Follow`. Both differences
are within the noise. So the change may cost up to 3%, and I have not shown that `Follow` wins it back.
