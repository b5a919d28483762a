# Simulating whole clusters

## Problem

The simulation ran the consensus and the shard, and none of the node around them: routing, admission, feeds,
placement, the mesh, the real files. Nearly every fault that a review found lay there. Seven guards could be
switched off with every test still passing.

## Options

Only the last was built.

| option | why not |
|---|---|
| Rewrite the node as one machine: events in, sends and writes out | The purest. But snapshots, checkpoints, feed streams and admin calls are sequences of blocking steps, and each would become a hand-written state machine. What stayed outside would again be where the faults are |
| Real goroutines under `testing/synctest` | No rewrite, and it would cover TLS and gRPC too. But `select`, maps and the scheduler are random, so a failing seed does not repeat. A process cannot be paused |
| The same on a patched runtime | Repeats, but only with one Go release |
| **Decisions pure; the rest on an interface with `Go`, `Wait` and a clock** | Chosen. Blocking code stays as it reads, and a seeded scheduler runs it as coroutines |

`Wait` takes an ordinary channel and context. The scheduler does not know when they fire, so after each of a process's
events it polls that process's waiters. That is 13% of a run's CPU, and it made the conversion mechanical.

A process is never killed by unwinding its stacks: a deferred `Unlock` of a mutex that was released around a wait is
fatal in Go. A killed node keeps a private copy of its disk, loses its network, and is asked to stop. Every run thus
also checks that a node's tasks all end.

## What it found

| fault | how |
|---|---|
| A full replica never learned what was confirmed. The answer was stored only if the shard's summary had not been renewed meanwhile, and both ran on the same beat. Real clocks drift enough to hide that | The first run with a full disk |
| A command that came late on a replaced connection was served again, after the command that undid it | A scenario that was written for another guard |
| A full replica had no room for the copy of its tables that a checkpoint needs, and nothing after its last checkpoint could be trimmed | Disks of 4 and 6 MB |
| A stopping node could open its links again | 3 of the first 79 runs with overlapping faults |

## The long run

Seeds from 20,000,000 on, with single and overlapping faults in equal parts, 1% on large clusters, and later some with an accepted loss.
The code changed as it went, and so did what a seed plays. None of these runs lost, doubled or falsified a reading.

| commit | runs | failed |
|---|---|---|
| bc3c2d2 | 13,332 | 5 |
| 65e458a | 10,908 | 2 |
| 3518fc7, and 606 just before it | 30,716 | 1 |
| 9ced6f8 | 19,708 | 0 |
| 5a5e175 | 4,200 | 0 |
| eaf5c8b | 9,874 | 0 |
| ec0c821 | 4,584 | 0 |
| dbcaa80 | 6,728 | 0 |
| all | 100,050 | 8 |

| failure | runs | cause |
|---|---|---|
| A node with a full disk never stopped | 1 | Its feeds waited for the log to catch up, which had no room |
| A group was blocked for good | 1 | It waited for its feeds, they for the log, and only the end of its own turn would have flushed that. The node had no other group |
| A needed replica did not vote for 8 s | 1 | The same wait, after a change of leader. No write is now held for the log while a group misses its turns |
| A leader filled its disk in a second | 1 | A checkpoint writes uncommitted entries again, and that made the next one due. 48 groups may hold six times the log's usual size |
| Verdicts were late after a hung disk | 2 | The test's fault. A second, shorter hang made it end the excuse while a write still waited out the first |
| A panic on reading the log back | 2 | The test's fault. It rotted a disk and then killed the node in the same instant, and the killed process read its private copy. A live node would exit, as for any I/O error of its log |

Rot in feeds had been kept to one disk, after a run with two stayed down. That was half right. Two bad disks may lose unconfirmed readings, and the promises say so.
But the shard need not stop, and [no longer does](mending-feeds.md#a-block-that-nobody-has). Old verdicts now rot on any number of disks.

Three in ten steps of a run also begin a new holder of a subscription, beside the old one, which replays and settles what is in doubt.
`TestAcceptedLoss` forces groups whose survivor holds every commit, so that the audit excuses nothing. Neither found a fault.

## Wrong guesses

The first 2,400 random runs passed, and proved less than I thought. At 60 transmissions a second no log was ever cut. A busier
mix gave 20 snapshots in 1,000 runs, and sizing the log for a tiny disk 574 in 800. The runs now count snapshots, mends
and moves.

I expected the promises alone to catch every planted bug. They catch those that lose or delay something. Five guards
only make trouble shorter or rarer, and need a scenario that checks what the guard is for: that no station moves, that an
answer comes before its timeout, that few commands queue.

Two planted bugs went unnoticed again once feeds could be trimmed past a checkpoint: within the scenario's 12 s, that
alone freed the disk. It now stays full for 40 s.

On 4761672 one of 18 went unnoticed: no room held for a copy of the tables. Its scenario ran one seed, and shows that bug in only 4 of 20, so any change of timing could hide it.
It now runs five, of which two show it. The sound code passed 50.

## What it costs

A run takes about 0.5 s of one core. On real nodes, three pairs of runs before and after the change (commits fdd2bf6^
and 2082450; a storm of 10,000 packets a second, on a busy machine) took 113, 138 and 131 against 123, 139 and 119 µs
of CPU a report, and recovered the same share. That rules out a large cost, and not one of a few percent.

## Not merged at first

`fitness.Judge` is one function of observations and time, but still holds the earlier rules and their thresholds, side by
side. The limiters of admission are as they were, and `Node` still has over 60 methods. `State.Apply` still calls the leader in mid-step, and `sim score` has
its own model of a leader, because it must also run rival methods.
