# Bursts of joins kept a round slow for ever

**Who found it.** A tester, which was a model, showed it on real processes of 67c6166e. [The fix for joins under a rate limit](Z2-round-crowds-out-joins.md) had caused it.

**How it showed.** A round had been slowed once, and a few joins were then refused every 30 s. It stayed at 0.45 devices a second, where 94be405 went back to 90.

**The cause.** Each refused join began the round's hold again, and made it longer.

**The fix.** A join's refusal slows the round only in its first try of the limit, in which it gains fastest. That costs it at most one hold of 16 s. Asking whether the round had really gained would not have been enough, since it would then gain only a little in each hold.

**The test.** `TestJoinsThatAreRefusedNowAndThenKeepNoRoundSlow`.
