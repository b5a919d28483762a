# A Go subscription hangs for good if its `Sync` fails with the gRPC code `UNAVAILABLE`

**Found** by a tester, which was a model, from an earlier tester's lead. Release 0.6's client was not run. By reading, it calls `Sync` again and goes on.

**How it showed.** A program's `Sync` failed once with a wrapped `UNAVAILABLE`, as a call to its own gRPC store does while that restarts. `Run` had not returned 45 s later, it had confirmed nothing more, and nothing said why. With the code `INTERNAL` it returned the error.

**Promise.** K221, that an error of `Sync` ends `Run`.

**Cause.** `keepConfirming` in `client/subscription.go` takes any `UNAVAILABLE` from `report` for a node's, and tries again. `syncer` now gives its first failure for ever, so each try fails, and each shard stops after 4,096 readings. `hold` has the same loop.

**Script.** `experiments/finds/testdata/clients5/unavailable-sync-hangs-run`.

**Fix.** `syncer` hides the gRPC code of the program's error, so no loop takes it for a node's. `errors.Is` and `errors.As` still find that error, and one without a code is returned as it was.

**Test.** `TestASyncsErrorIsNotTakenForANodes` in `client`.
