# Late verdicts on 24 nodes, at the real load

## The question

Does this release give late verdicts under the conditions of [the run that once did](../twenty-four-nodes.md#on-separate-machines)? If so, where is the time lost?
That run had 24 nodes of 4 cores, 12M water meters, and 240,000 packets a second of a regional storm from 9,000 stations, for 16 s. Eight machines played it, and three of their audits failed. Its record names no injected fault.

One machine of 32 cores cannot say, since the nodes alone have 96, and [the simulation](../bugs/T8-H8-seen-once.md) carries an eightieth of that load.
The smallest cluster that repeats the conditions is that run's: 24 machines for the nodes, and 8 for the load.
