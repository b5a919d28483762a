# One gateway with odd details held up every other gateway's readings

**Found** by a tester, which was a model, while it tested the fixes of the clients and forwarders on fad90bec. No release had it.

**How it showed.** The server could parse none of one gateway's 20 frames a second. The forwarder passed on half of a sound gateway's 400, and logged nothing.

**Cause.** [Each odd frame was found out by itself](refused-frame-blocks-forwarder.md), at about 7 a second. The readings behind them counted as under way, so each shard's window moved at that pace.

**Fix.** After three datagrams in a row that were answered only when stripped, the gateway's frames are stripped at once. One datagram goes whole every 5 s, and an answer to it ends that.
That does not help if only some frames are odd, or if stripping is no cure. So a frame with two strikes, and all that wait behind a gateway's 64 suspects, are also set aside as an ignored gateway's are. Both are logged.

**Cost.** A gateway that has been mended loses its optional details for up to 5 s more. Heavy loss can list a reading as in doubt until it arrives.

**Tests.** `TestAnOddGatewaysFramesAreStrippedAtOnce` and `TestWhatWaitsBehindFramesThatTheServerCannotParseIsSetAside`.
