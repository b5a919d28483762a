# One consumer that did not close its connections stopped every shard

**Found** by a model, as tester. With 4,096 open files, the nodes could not write their logs, no report was acknowledged, and the operator could not connect to revoke the credential.

**Cause.** Nothing counted connections, and an idle one was never closed.

**Fix.** The gate counts them by serial number and in all (`internal/server/connections.go`). Clients get three quarters of the open files, admins a further thirty-second, and handshakes a sixteenth. Up to 16 refused connections at a time are told why, and `status` has an alert that names the holder.

**Also considered.** To close a credential's oldest connection would keep a leaking program going. But the oldest is as likely to be the stream of a sound process that shares the credential.

**Tests.** `TestClientsLeaveRoomForOthersAndForTheOperator`, `TestARefusedConnectionIsToldWhy`, and the script of this name.
