# A revocation that matched nobody passed for a success

**Found** by a model, as a tester.

**How it showed.** `credential revoke` said `revoked` and exited with 0 for a name in another case, a wrong role, and a serial number that lacked a digit. All three holders went on reading.

**Cause.** The command never looked at who had connected.

**Fix.** After revoking, it compares each revocation with the roster. With no match it warns. If a usable credential is near, it names that and exits with 2.
The same look finds a credential of that name which was issued on a clock that is ahead, and so escaped. It bars that by its serial number.

**Why not refuse.** The authority keeps no record, and a stolen file may never have connected. So the revocation must be stored, and a script that revokes unused files must go on working.

**Cost.** The command takes one more `status`, which is up to 5 s while a node hangs. The revocation is in force before that.

**Tests.** `test/commands`: `TestARevocationThatMatchesNobodySaysSo` and `TestARevocationBarsACredentialThatIsDatedLater`.
