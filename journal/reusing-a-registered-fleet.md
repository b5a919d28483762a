# Many runs on one registered fleet

## The problem

Registering 27M meters took 52 s on nodes of 2 cores, far longer than most runs. But a second run on
the same meters sends counters that have been delivered, so the service rightly delivers nothing and
the audit fails.

## Options

| option | why not |
|---|---|
| A flag that numbers the run | Forgetting it gives a false report of lost readings |
| A file beside the credential | Load machines are many, and often fresh |
| Counters from the wall clock | Jumps of thousands, which a lean frame's 8 counter bits turn into a different test |
| New keys for each run | That is registering again, and the old sessions stay for a day |
| Reading the last counters from the feed | Retention may have deleted them |

## What was chosen

The cluster keeps the note itself, as one more meter whose address and counter hold the fleet's size,
its generation and how many counters have been used. It needs no new API. The fleet's keys do not
depend on `--seed`, which then varies only the traffic, and each scenario shifts its counters past the
last one's. A second run of 27M meters spends 0.02 s on registering. A log fixes its own counters, so
only the meters that speak in it get new keys.

Shifting every counter stopped being enough once readings followed one another. A run of 30 s hears one meter
in 30, so the other 29 would have seemed to miss a reading for each run. A second such meter now notes how far the round has got, and
a digest of the payloads. The order of turns is the fleet's, not the seed's, so the next run takes it up there.

## A mistake

The first version used the whole 32-bit address for the size. Repair learns the address prefix from
the registry, and that one meter outside the prefix wiped 3 of its 7 known bits. On `lean`, `sim run`
recovered 88% of what `sim score` did, and nothing failed. Only comparing the two showed it. With the
note under the prefix they agreed exactly on a storm with a killed node, 1,433 and 1,433.

The run's consumer confirms what it reads, so on a cluster in real use it could let unread readings
be deleted. A cluster that has readings and no note is therefore refused, and `sim run` takes no
credential from the environment.
