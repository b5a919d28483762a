# A forwarder whose credential has expired exits if its target restarts

**Found** by a tester, which was a model. Release 0.6's PostgreSQL forwarder has it too.

**How it showed.** The consumer's credential expired under running forwarders, and was renewed 25 s later. They outwait that, and go on. But if PostgreSQL or Mosquitto restarted meanwhile, its forwarder exited with 1. Nothing is lost, and a supervisor's restart mends it once the file is renewed.

**Promise.** docs/operations.md, "Renewing certificates": nothing need be restarted. docs/forward.md: a forwarder waits for its target and its cluster.

**Cause.** `callNoting` in `client/client.go` gives up at once if `allRejectTLS`, whatever the `Patience`. That is meant for another cluster's credential, but matches an expired one too. A forwarder makes such a call when it reconnects to its target (`storer.register`, `takeName`), and takes the failure for final.
The nodes' own expired credentials did the same in one run, once the forwarders' connections to them had been cut.

**Script.** `experiments/finds/testdata/clients4/expiry-ends-a-forwarder`. It signs the credential again with a near end, since `credential issue` gives at least a day.

**Fix.** A call gives up at once only if no node has ever given this client a topology. Otherwise the credential is this cluster's, and the call waits for its `Patience`. That covers the nodes' expiry too, and does not depend on the wording of a TLS alert.

**Tests.** `TestAClientThatHasBeenServedOutwaitsItsCredentialsExpiry`, and the script.
