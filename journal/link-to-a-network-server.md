# The link to a network server acts on answers, and not on silence

**The problem.** A tester, which was a model, showed four faults on real processes, against mocks written from the servers' source. Reading the code for more of each kind gave the rest.

| what happened | why | now |
|---|---|---|
| With DNS down, 0 of 5 joins arrived after 90 idle seconds. | A socket was closed for being silent, and a failed look-up forgot the address. | 5 of 5. |
| Joins were lost for 90 s after the modem got a new address. | A connected socket keeps its source address. | None is lost. |
| A keep-alive of over 90 s would lose downlinks. | The same timer. | Nothing is closed for being idle. |
| Joins were lost while a silent address of the server was tried. | The trial used real traffic, and lasted at least 4 s. | They arrive once, at the other address. |
| A server that took 0.9 s to answer got 300 readings from the forwarder as 900 frames, and one that took 2.5 s had its frames spooled by the agent. | Fixed waits. | Each arrives once. |
| The Things Stack 3.37 got 0 of 10 readings. | It acknowledges only registered gateways, and the forwarder waited for an answer to an invented one. | 10 of 10. |
| With that server, one unregistered gateway could stop a backlog for good. | With nothing else in flight and the probe unanswered, the server seemed to be down, so the reading was never set aside. | The probe also goes in the name of the gateway that was answered last. |
| 17 of 20 spooled readings got through the Gateway Bridge. | It acknowledges a datagram, and then drops it whole for one unknown coding rate. | 20 of 20. |

The servers' behaviour was read in `pkg/gatewayserver/io/udp` and `pkg/ttnpb/udp` of The Things Stack (24f72ab29), and in `internal/backend/semtechudp` of the Gateway Bridge (a5ae780). Neither was run.

**The socket.** To dial again after a failed write would mend a lost address, but not a route that moves while the old address stays. An unconnected socket mends both with no code.
The link must then drop strangers' datagrams itself, and is not told of ICMP refusals, so the check at a forwarder's start has a connected socket of its own.
A new port is still taken after 20 s of unanswered datagrams, for a NAT that keeps a dead path. That happens just before a send, and the former socket is still read, so it loses no downlink.

**Several addresses.** To send every datagram to all of them until one answers was rejected. Two addresses are often one server's, and a `PULL_DATA` at two Gateway Bridges would give both a way to the gateway.
So the others get only empty datagrams. One that answers twice while the current one does not takes its place, and the relay repeats what is unacknowledged and under 4 s old.

**Slow servers.** The wait is twice the median of the last five round trips. TCP's rule, to time no datagram that was sent again, would never get a sample when every one is. So each is timed from its first try, which errs only towards patience.
A first version timed repeated probes too, and would have taken a late answer to one for a quick answer to the next. Until the first answer nothing is known, so a slow server that ignores the probe may get the first frames more than once.

**A first start** must prove the address, and used to do that by the invented gateway. It now also asks in the names of up to 16 gateways from the audit feed. A later start goes on through silence.
In a cluster with no verdicts, a wrong address looks just like The Things Stack. To go on there with a warning was tried, and was wrong: `TestAWrongNetworkServerAddressIsRefused` showed that a mistyped address then left a consumer that never confirms.
So that start fails, and says to wait for a gateway's report or to register the name. No reading exists yet to be held up.
`TestConnectNeedsAnAnswer` is replaced by `TestAFirstStartNeedsAnAnswerForSomeGateway`, which still refuses a deaf server, and by `TestConnectFailsWhereNothingListens`.

**What is left.** The frame whose rate a server does not know is itself acknowledged and dropped, as it is without Reweave.
