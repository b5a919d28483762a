# A server's outage was taken for its devices' faults

**Who found it.** A tester, which was a model, found it while it tested the clients and connectors on 94be405.

**How it showed.** ChirpStack answered `INTERNAL` for 8 s. A round counted 250 of 300 devices as failed, and they had no keys until the next round.

**The cause.** That error may be one device's, so `sync` gave up after two retries.

**The fix.** Before it gives up on a device, `sync` waits until the server can list its application, and tries again.

**The test.** `metersync.TestAnOutageThatLooksLikeDevicesFaultsSkipsNone`.
