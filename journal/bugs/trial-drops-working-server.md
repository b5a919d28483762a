# A slow link made the agent leave a network server that worked

**Who found it.** A tester, which was a model, found it on real processes, while it tested the fix in 33b716fa.

**How it showed.** The server's name had two addresses, and a round trip took 1.2 s. The agent lost the downlinks of its first 20 s, and a new `forward network-server` exited.

**The cause.** An address was given up after 0.5 to 1 s of silence. The server sent downlinks to the closed socket until the next keep-alive.

**The fix.** Only a refusal by ICMP ends a trial so soon. Silence ends it once two datagrams have gone unanswered for 4 s. A new forwarder waits 9 s for an answer.

**The cost.** If a first address drops datagrams in silence, downlinks begin with the third keep-alive, and what the agent passes straight on during the trial is lost. The release never left such an address.

**The test.** `semtech.TestATrialOutlastsALostDatagramAndASlowAnswer`.

**The end.** Trials are gone, and that cost with them. [The link](../link-to-a-network-server.md) now moves only to an address that has answered, and repeats what was lost.
