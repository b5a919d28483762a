# A shared agent overran its network server after an outage

**Found by** a model, as tester, with 500 gateways, 2,000 frames a second and a server that could take 3,000.

**How it showed.** After an outage of 40 s, about 3,000 sound frames were given up, and half of the joins were lost for over a minute.

**Cause.** That of [the thin uplink](thin-uplink-gives-up-frames.md). Besides, each gateway had a window of its own, and all met in a buffer of 92 datagrams.

**Fix.** All of a shared agent's gateways have one throttle, which lets 12 datagrams wait at the server. The spool then went at the spare 1,000 frames a second. None of 226,408 frames or 2,821 joins was lost.

**Cost.** The throttle takes about 10 s to reach that rate. Separate agents learn of each other only by loss and delay.

**Tests.** `TestASharedAgentsGatewaysBeginSlowlyTogether` and `TestABacklogTakesWhatIsSpareAndLeavesLiveFramesTheirRoom`.
