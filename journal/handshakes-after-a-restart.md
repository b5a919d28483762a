# Handshakes after a restart

**Problem.** All three nodes were killed and started again under 4,500 stations, with 1,250 places for handshakes each. In three runs there was no service within 48 s.
A connection took its place before the node knew who was calling. Stations held theirs for a second while the node waited for its peers, and the peers' dials queued behind them and timed out.

## The choice

A station gives up its place at the entrance as soon as its hello is read, and takes one of the stations' own places or none. With none, it gets five plain bytes in place of a key exchange, which say how long to stay away. The node books those returns 2 ms apart for each core.
Agents of 0.7 take the bytes for a failed handshake, and slow down by themselves after 20 of those.

A second port for peers would have changed every firewall and credential. A refusal inside TLS would have cost the key exchange that it is meant to spare.

## What failed

The runs have three nodes of one core, and 4,500 stations in one process on two cores. The machine was shared, and much busier in some runs than in others.

| step | service after the last start |
|---|---|
| Release 0.7 | The stations' process ran out of its 20,000 files |
| Stations leave the entrance, and are told to wait | The same. With 4,500 stations in two processes beside nodes on five shared cores, 1.7 s |
| The wait holds for all of a station's nodes, and it dials each less often | None in 60 s |
| Returns are booked 2 ms apart and not 0.5 ms, and a station then dials one node at a time | Out of files again |
| A dial is not overlapped by another while its process is held up | None in 22 s |
| A stopped node is dialled every 4 s, and a silent caller that loses its place is also told to wait | 2 s |

I had taken the nodes for the bottleneck, but after the first step they were half idle. The stations' own dials were: half of their process's CPU went on connections that were refused, 12,000 a second. A starved station then sent its hello so late that it had lost its place, was told nothing, and dialled again at once.
Real stations have a CPU each, so the later steps matter less to them. They still spare a starting node most of the crowd's connections. The two changes of the last step were not measured apart.

**The cost.** If every node has been stopped, a station now notices the first one's return within 4 s, and in about 1 s on average. It was 0.5 s. A station with a single address dials as before.

Stations that speak gRPC look like operators until their handshake is over, so they are not paced. They hold a place only for the handshake itself.

## With 18,000 stations

`TestRestartUnderACrowd -crowd 18000` ran the nodes and eight processes of stations on five cores. With all at one priority there was no service within 10 s, since the stations left the nodes no CPU. With the crowd at a lower priority, the 60 stations that had traffic were served 1.5 s after the last start.
The last of the crowd took 64 s. Its first connections, with no fault, had also taken a minute, so those cores seem to be the limit. The same shows with 4,500: all were back in 1.8 s on five cores, and in 23 to 51 s on three busy ones. How soon 18,000 separate machines all return is not measured.
