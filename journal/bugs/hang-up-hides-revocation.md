# A revoked agent's log gave the reason only after a minute

**Found** by a model, in the [check of refused credentials](../runs/check-of-appeals.md).

**Cause.** All failed connections shared one warning a minute. A node hangs up on a credential that has just been revoked, so the warning said `EOF`.

**Fix.** Refusals of the credential have a limit of their own. That costs at most one more line a minute.

**Test.** `TestAHangUpDoesNotHideThatTheCredentialIsRevoked` gives the logger both errors. The run with real agents was not repeated.
