# `sync` took a proxy's 404 for the server's refusal

**Who found it.** A tester, which was a model, left it as a lead while it tested `sync` on 03077ee7.

**How it showed.** With either server, `sync` exited if it started while a proxy had no route. Within a round, it counted a device as `no_session`, and left out the rest of the application.

**The cause.** Every 404 counted as the server's own answer. gRPC turns one into `Unimplemented`.

**The fix.** The Things Stack writes its errors as gRPC statuses (`pkg/errors/json.go`), so a 404 with no `code` is not its own. That, and `Unimplemented` in place of ChirpStack, are now waited out. The cost is that a URL of some other web server is waited for too, with a warning, as a wrong port is.

**The test.** `TestSyncWaitsWhileAProxyHasNoRoute`, with real processes and mock servers.
