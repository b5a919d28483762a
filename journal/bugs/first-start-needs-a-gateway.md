# A first start against The Things Stack failed in a new cluster

**Shown** on real processes, with a mock of the server, by a tester, which was a model.

**Cause.** That server answers only its own gateways, and the forwarder learns their names from verdicts. With none, nothing tells it from a mistyped address.

| option | result |
|---|---|
| Exit. | Nothing is forwarded until the operator registers the name. |
| Register the name, and go on. | A mistyped address leaves a consumer that never confirms. |
| Wait unregistered until a gateway reports, and judge the address then. | Chosen. No reading exists before that, and a wrong address still leaves no consumer. |

The first readings wait about 2 s, in which other consumers may confirm them. So the forwarder notes the feeds' ends before it waits, and sends from history what lies between those and its name's start.

`TestAWrongNetworkServerAddressIsRefused` demanded an exit in the case that nobody can tell apart. It now demands one at once for a closed port, one after the first report for a silent port, and no consumer at any time.

**Test.** `TestAFirstStartWaitsForAGatewayThatItsServerKnows`.
