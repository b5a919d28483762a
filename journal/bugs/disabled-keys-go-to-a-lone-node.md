# `sync` sends a disabled device's keys to a node that no other has confirmed

**Found** by a tester, which was a model, with a mock of ChirpStack. Release 0.6 passes the script, since it stores no such session. By reading, it sends the keys too.

**How it showed.** `sync` could reach only one of three sound nodes. For an enabled device it logged "no keys were sent". For a disabled one the round succeeded, and the cluster then listed that device's new session. No removed or stolen node was tried.

**Promise.** X9, and docs/security.md: meters' keys are never sent until a second node has said which nodes are barred.

**Cause.** `callNoting` in `client/client.go` calls `corroborate` only for `PutMeters`, but `RemoveMetersRequest.sessions` has keys too. `sync` sends those of every disabled device in every round.

**Script.** `experiments/finds/testdata/clients5/disabled-keys-go-to-a-lone-node`.

**Fix.** `carriesKeys` in `client/trust.go` decides by the request. That also covers `ConfigureMeters`, which needs no keys, but sent any that its caller had left in. A removal without keys still needs only one node.
The cost is that a `sync` which reaches only one node no longer disables a device that has a session, just as it stores none.

**Test.** `TestOnlyCallsWithKeysNeedASecondNode` in `client`.
