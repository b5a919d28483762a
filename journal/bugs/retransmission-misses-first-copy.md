# A retransmission missed the first try's copy

**Found by** a model that tested repair on 94be405.

**How it showed.** A frame was heard with a damaged address, and 6 s later with damage elsewhere. About 120 of 200 were rebuilt.

**Cause.** The node that gathers a channel dropped a lone stray after 4 s, where a group is kept for 30 s.

**Fix.** A lone stray stays for 30 s too. In a crowded pool it goes after 4 s, before anything else does, so a storm keeps what it kept before. The pool reaches its usual limit of 80 MB at a lower load.

**Test.** `TestARetransmissionMeetsAStrayOfTheFirstTry`, in `internal/core/search`.
