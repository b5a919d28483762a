# An accepted loss undid a revocation, and gave an id out again

**Found** by a model that tested replication and the operator's tools on 94be405.

**How it showed.** A consumer was revoked and node 4 was added while node 3 was down. Then only node 3 was left. After `accept-loss` the consumer could read again, and `replace` named the new node 4.

**Cause.** The metadata group began again from the survivor's old topology.

**Fix.** No surviving node knows of those changes, so skipping ids, as was suggested, would have mended only half. The commands now keep the nodes and revocations in a file beside the admin's credential.
`accept-loss`, and every later change, first revokes what the file bars and the cluster does not, and the nodes that the cluster has forgotten. A revoked id is not given out.
A lone voter takes such a revocation outside the log, as it already took a replacement.

**Open, as `loss-undoes-others-revocations`.** A change that was made with another credential file is in that file's record, and is repeated only at its next change. One that a program made through the API is in none. `accept-loss` and the manual say to repeat those.
No fix can find them: the survivor's disk and this admin's files are the same whether or not the change was made. To refuse a revocation while a node is down would be worse. `TestAnAcceptedLossRevivesNoCredentialThatAProgramRevoked` shows it.

**Test.** `TestAnAcceptedLossRevivesNoCredentialAndNoID`.

**Fixed later.** Older consumers and admins are now [refused until they are admitted](../shut-until-told.md). Stations and nodes remain, as `loss-revives-stations-and-nodes`.

An `accept-loss` that was killed just after its call had repeated nothing, and the cluster could then be opened with a revoked station back. `cluster recovered` now repeats the record too, as `TestOpeningAClusterRepeatsTheRecordedRevocations` checks.

**Ending.** Stations and nodes are now doubted too, and only the survivors are admitted at once. That adds two steps for the operator, but a forgotten step now refuses a credential where it used to revive one.
A refused station loses readings once its spool is full, so `cluster recovered` refuses until each known station is admitted or revoked, and `status` goes on naming those that try to connect.
Admitting the stations of the survivors' roster by default was rejected: a station that was stolen after the backup is in it. `TestAnAcceptedLossRevivesNoStationOrNodeThatAProgramRevoked` is the test.
