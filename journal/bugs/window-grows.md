# Each broken stream let a subscription run another 4,096 readings ahead

**Found** by a tester, which was a model, while it tested the Go client and the commands that read on 94be405.

**How it showed.** A holder that confirmed nothing had 16,384 readings of one shard after a rolling restart.

**Cause.** A resumption listed all that was unconfirmed as in doubt, and moved the confirmed offset past it. The window counted from there.

**Fix.** At level 4 a holder may resume with `keeps`, which lists nothing and moves nothing. The Go client does.

Counting the window from the first span in doubt would have needed no level. But it would stall for ever a program that leaves those spans to an operator.

**Test.** `TestBrokenStreamsDoNotWidenTheWindow`.
