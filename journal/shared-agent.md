# One agent for many gateways

**Problem.** A closed gateway can only be pointed at a UDP address. An agent with several behind it booked all their readings to itself, and sent every downlink to whichever had pulled last.

## The streams

| option | why |
|---|---|
| One stream, with a gateway in each batch | Rejected. Every limit, turn, spool figure and roster entry of a node goes by stream or station, so each would need a second form. One node would also carry all 500 gateways. Not built |
| A stream, an outbox and a spool for each gateway | Chosen. All of that works unchanged, resending after a restore too. It costs 1,000 connections, which took 1 to 3 s to open |

A `PULL_RESP` names no gateway, so each also needs its own sockets towards the network server. The command is in the main program only: `reweave-station` grew by 57 KB of 17 MB, and its memory by nothing that could be measured.

## The risk budget

With a debt for each gateway, one credential could take 500 parts in 501 of a bucket. With one debt for all, a single forger behind the agent would shut out the other 499.
So the agent is one more debtor, and its gateways share what it may spend by the usual rule. A leader must then know each report's agent.

| option | why |
|---|---|
| A table in the topology | Rejected. Credentials are issued without the cluster, and a gateway that moves has two agents for a while |
| Nodes tell the leaders as reports come | Rejected. A new leader tries kept frames before anyone has told it |
| The node writes 5 bytes in front of the report's radio details | Chosen. They stay with held copies and kept frames through failovers and splits, and no format changes |

Only a node of this release refuses those bytes from a station. So until an upgrade is final, a station that goes through a node of 0.5 could claim many agents' shares. The cap does not depend on the shares.
The free first check of a clean copy needs every sender to be able to pay, so it now allows for the smaller share of a gateway.

On a cluster, forged frames through 40 gateways got 457 failed trials, of the 1,280 in their two buckets. With the agent's name ignored they got 761 and 816.

Revoking a station did nothing at first for a shared gateway, although the manual gives that as the cure for a flood. It now covers every credential that lists the gateway.

## The disk

Equal shares would fill the busiest gateway's in a fifth of the mean's time. The usual rule, by which each may grow while it has less than is left, gives no honest figure for the hours that a spool holds.
Shares by traffic alone let one flood take all. So half is equal, and half goes by traffic.

## Speed

`benchmarks/run.sh shared`, with `plain` frames that each come alone and are also relayed, which is the dearest case. The machine was busy with other work throughout.

| step | frames a second | cores | lost at the socket | idle cores |
|---|---|---|---|---|
| First version | 25,000 | 1.93 | 16% | 0.37 |
| An `rxpk` read in one pass (4.3 µs, from 11.9), no write of what is acknowledged within 0.5 s, and idle tickers slowed | 25,000 | 1.87 | 0.03% | 0.2 to 0.33 |
| The same | 15,000 | 1.41 | None | |
| The same, with the nodes frozen for 20 s | 15,000 | 1.51 | 28% | |
| With the two changes for outages, below, and no outage | 25,000 | 1.76 | None | 0.23 |

The three changes were not measured apart. Each row is one run of 15 to 45 s.

**An outage of the cluster starved the socket.** Each tick parked a few reports, and each outbox then decoded their whole chunk again, ten times a second. And after 10 s all 500 began their disk work at once, ahead of the socket's readers.
With the nodes frozen for 15 s at 8,000 frames a second, reading backlog seldom still lost 3.6%, with stalls of 1.3 s. With turns at the disk as well, none was lost, and the longest stall was 0.6 s.
At 15,000 a second, an outage of 20 s still lost 6.8% of the 42 s run, down from 28% of 45 s. [The bug's entry](bugs/shared-agent-overloaded.md) goes on from there.

To drop the queue between the socket and each outbox would save about 8%. It stays, since it keeps the relay going while an outbox is stuck.

## With real programs

Two copies of Semtech's `lora_pkt_fwd` 2.1.0, with the radio calls stubbed, sent through one shared agent to a cluster and to ChirpStack's Gateway Bridge (a5ae780). One had the line for the received CRC.
The bridge published 10 and 45 uplinks under the right gateways, and each gateway transmitted its own downlink. A lone copy with a wrong bit was repaired. The driver's own CRC routine agreed with `frame.RadioCRC` on all 59 clean frames.
