# `sync` was ready while the server refused it

**Who found it.** A tester, which was a model, found it while it tested `sync` and meter lists, against mocks of the network servers, on 94be405.

**How it showed.** ChirpStack's API key was revoked. No join was stored, but `/readyz` stayed 200.

**The cause.** Any error that was not retried counted as an answer.

**The fix.** A refusal stands for its application until the same kind of request succeeds. ChirpStack also refuses a request for a deleted device, so its client then asks for the application's list, which tells the two apart.

**The test.** `metersync.TestSyncIsNotReadyWhileTheServerRefusesIt`.
