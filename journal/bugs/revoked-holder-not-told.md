# A revoked holder was hung up on, and a renewed one stayed refused

**Who found it.** `TestOpeningAClusterRepeatsTheRecordedRevocations` failed once by chance, on 92f5af62, and a model traced it.

**How it showed.** A revoked station connected, and got EOF in place of the refusal. Of 917 calls that were made within 150 ms after a node's first refusal, 7 were hung up on.

**The cause.** A node refuses a credential as soon as it has the topology, but closes its connections at the placer's next round, up to 100 ms later. That sweep also closed those that had come in between, and were about to be told why.
The first guess, that the station had connected before its node learned of the revocation, was wrong.

**The fix.** A sweep spares a connection that was made under the present topology, since that has been refused everything. Then none of 488 such calls was hung up on.
Any later change still closes it, because a topology between two sweeps may have let it in. A holder that connects during such a change learns why at its next try.
To spare every connection that was never served was not chosen. A consumer that waits to be admitted relies on that hang-up to show a renewed credential.

**A second bug, found by reading.** The Go client left it to the node to hang up on a revoked credential once its file had a new one. A client that had connected after the sweep was therefore refused until it restarted, or the topology changed.
It now closes that connection itself. Stations were not affected, since they dial for each try.

**The tests.** `server.TestASweepSparesAConnectionThatCameAfterTheRevocation`, and `TestARefusedClientUsesItsNewCredential` in `test/commands`. Both fail without their fixes.
