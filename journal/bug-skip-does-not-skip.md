# The manual said that `--skip` needs no `consumers skip`

**Found** by a tester, which was a model, while it tested the clients and forwarders on 001dc447.

**How it showed.** A forwarder that was given only `--skip` exited, and asked for `consumers skip`. Nothing was lost.

**Cause.** In 94be405 the manual disagreed with the flag's help, and the help was then changed to match the manual. But the code had always done what the help said.

**Fix.** Both texts now give the two steps. The refusal is a released guard: with one step, a mistyped range would drop sound readings from the billing table.

**Test.** `TestATableAndATopicGoOnPastLostReadings` already checks the refusal and the two steps.
