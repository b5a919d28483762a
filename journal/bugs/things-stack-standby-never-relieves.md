# With The Things Stack, a standby never relieves a forwarder that has lost the server

**Found** by a tester, which was a model, on ec14d8fc.

**How it showed.** The server answers only its own gateways, as The Things Stack does. The active `forward network-server --standby` loses its way to it, and the standby does not.
After 45 s the standby had not taken over, in both runs, and `status` said falsely that it could not reach the server either. With a server that answers any gateway it took over in 9 s.

**Promise.** docs/forward.md, "Standbys": it takes over within about 10 s.

**Cause.** Only the first `Server.Reach` asks in real gateways' names. Later ones ask as the made-up gateway and as `Pusher.welcome`. That is set only by the answer to a frame, since probes have token 0 and no flight. A standby has sent no frame, so each look after its first fails, and it can never win a trial.

**Fix.** The pusher keeps the gateways of the first look, and asks in their names until a frame is answered. The link tries a name's other addresses in those names too: it had asked only as the made-up gateway, so a dead first address failed a first start.

**Cost.** The server may show those gateways as connected for as long as the standby runs. If all of them are later removed from the server, the standby needs a restart.

**Tests.** `TestAStandbyGoesOnReachingAServerThatKnowsItsGateways` and `TestOtherAddressesAreTriedInEveryProbesName`.

**Script.** `experiments/finds/testdata/edge/things-stack-standby-never-relieves`.
