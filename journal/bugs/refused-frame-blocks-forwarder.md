# One odd reception stopped a gateway's readings

**Found by** a model that tested what network servers really do on 94be405.

**How it showed.** The server could not parse one `rxpk`, and did not answer it. None of that gateway's next 20 readings arrived, and the log blamed the gateway.

**Cause.** A gateway with an overdue datagram could send nothing else, and that datagram was tried without end.

**Fix.** Each resend is followed by an empty datagram in the same gateway's name. If the server answers something later of that gateway, the overdue datagram gets a strike and leaves the window.
At 2 strikes its frames go singly, at 5 a frame loses its optional members, and at 12 it is given up. The forwarder then leaves that one reading in doubt. An outage or an ignored gateway gives no strikes.

**Tests.** Those in `internal/station/semtech/refusal_test.go`, and `TestAReadingThatTheServerCannotParseIsLeftInDoubtAlone` in `internal/forward/netserver`.

**Cost.** Random loss gives strikes too. If 30% of round trips fail, up to 0.2% of frames lose their optional members, and under one in a million is given up.
A gateway whose every frame is odd was slow, and [held up the others](odd-gateway-stalls-forwarder.md).
