# A network server with two addresses was never reached

**Who found it.** A tester, which was a model, found it on real processes of 03077ee7, while it tested the clients and forwarders.

**How it showed.** The server's name had an IPv6 address too, and it listened only on IPv4. It got 0 of 40 frames from the agent, and `forward network-server` exited.

**The cause.** A UDP dial succeeds whether or not anyone listens, so each dial took the name's first address.

**The fix.** If a name has several addresses, one that [fails its trial](trial-drops-working-server.md) gives way to the next, preferably of the other version of IP. Trials grow longer with each round. An address that has answered is kept until it has been silent for 90 s.
A join that is sent to a wrong address during its trial is lost, and its meter tries again.

**The tests.** `semtech.TestALinkFindsTheAddressThatAnswers` and `TestAddressesAreTriedInTurnAndKeptUntilGivenUp`.
