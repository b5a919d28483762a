# Basics Station goes through a bridge

## The problem

Reweave spoke only Semtech UDP, and some network servers take only Basics Station. The plan was that agents and the forwarder would each speak it, when given a `wss://` address.

That cannot work. Both send in a gateway's name, and a server allows a gateway one connection. ChirpStack's Gateway Bridge (`a5ae780`, `handleGateway`) refuses a second. The Things Stack (`24f72ab29`, `GatewayServer.Connect`) ends the first, so the two would take turns to cut each other off.

## The options

Only the last was built.

| who holds the connection | what it takes |
|---|---|
| The agent | The forwarder's frames must travel back through the nodes to the agent, and their acknowledgements forth again. A dead gateway's backlog could not be sent at all. |
| The forwarder | Joins and downlinks would depend on it, and their address would move with each takeover. |
| Both, the forwarder under EUIs of its own | The server would send the answers to gateways that have no radio. |
| A bridge that both reach over UDP | One more process, whose outage is an outage of the server. The agent and the forwarder stay as they are. |

The bridge leaves the gateways' hop without authentication, as it was, and there can be only one for a forwarder. Holding the connection in the agent would mend both, and is the design to build if that matters.

## Evidence of delivery

The protocol acknowledges no uplink. Both servers read a connection in one loop, with gorilla/websocket, which handles a ping only when the loop comes to it. So a pong shows that all before it has been handled, and the bridge sends `PUSH_ACK` only then.
One ping is under way at a time, so an acknowledgement takes one or two round trips. A datagram that comes again with the same token and bytes is not sent again.

## What was checked

The messages follow Basics Station 2.0.6 (`lora.c`, `s2e.c`) and both servers' sources. The protocol's own web pages were not read, and nothing was checked against AWS. Three things came from the sources:

- The Things Stack drops an uplink whose `xtime` is 0, and takes one with no session number for a counter that wraps. So each gateway has a session, and its counter is extended to 48 bits.
- It names only the window that it has chosen, as one second after `xtime`, while ChirpStack names both. The bridge tries the second if the gateway refuses the first.
- No message gives the power of a downlink. The bridge uses Basics Station's figures for the region.

`experiments/basics-station/check.py` ran the bridge against ChirpStack's real Gateway Bridge, with TLS and a gateway's certificate. 203 frames came through byte for byte, and downlinks of the classes A, B and C were sent and confirmed. Nothing was acknowledged while that server was down.
No network server stood behind it, and no packet forwarder before the bridge.

`BenchmarkFleet` took 116, 130 and 130 µs a frame through 1,800 gateways, on three busy cores that the sender and the server shared. Each frame had a ping of its own. The profile has no single hot spot, and a fifth is system calls. A fleet of 27 million meters has about ten times that traffic, and was not tried.
