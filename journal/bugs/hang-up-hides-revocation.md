# A revoked agent's log gave the reason only after a minute

**Found** by a model, in the [check of refused credentials](../runs/check-of-appeals.md).

**Cause.** All failed connections shared one warning a minute. A node hangs up on a credential that has just been revoked, so the warning said `EOF`.

**Fix.** A node's refusals have a limit of their own. That costs at most one more line a minute.
The first version looked for a gRPC status, which an agent's transport never gives, so a real agent still waited a minute. The client now gives a node's reason as a `TurnedAwayError`.

**Test.** `TestAHangUpDoesNotHideThatTheCredentialIsRevoked` gives the logger both errors. `TestARevokedStationIsTurnedAway` gets that error from real nodes. A real agent logged the reason within a second.
