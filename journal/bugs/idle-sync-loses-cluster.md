# An idle client lost a cluster whose nodes were all replaced

**Who found it.** A tester, which was a model, found it while it tested the clients on 8a898b7b.

**How it showed.** All three nodes were replaced between two rounds of `sync`. It then dialled only the old addresses, although its credential had been renewed.

**The cause.** The client fetched the topology every 10 seconds, but kept only its revocations. Once it had any topology, it ignored the credential's addresses.

**The fix.** It keeps the topologies of trusted nodes. If fewer than two of those answer, it also asks at the credential's addresses. It does not do so always, since a retired address may be in other use.

**The test.** `client.TestAnIdleClientFindsNodesThatReplaceThoseItKnew`.
