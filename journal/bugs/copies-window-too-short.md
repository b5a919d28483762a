# Copies that came in time were left out

**Found by** a model that tested the forwarders on 94be405.

**How it showed.** Most copies that a second gateway reported 270 ms after the first never reached the network server.

**Cause.** The forwarder waited 300 ms in all, and verdicts reach it later than readings do.

**Fix.** It allows 200 ms more for that.

**Tests.** A case of `TestWhichCopiesGoToTheServer` in `internal/forward/netserver`.

**Cost.** Each live reading reaches the network server 200 ms later. The receive window of 5 s leaves room for that.
