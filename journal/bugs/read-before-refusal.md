# A revoked station could fill a node's memory

**Found** by a model that tested credentials and bad input on 94be405.

**How it showed.** A revoked station began 400 admin calls of 4 MB, and never ended them. None was refused or logged, and the node grew by 2.5 GB.

**Cause.** gRPC runs a unary call's interceptors, which held the check, only once it has read the whole request.

**Fix.** The role and the revocations are checked when a unary call's headers come, and a refusal is logged there. Streams were already checked at that point.

**The log.** An allowed call that was too large, or did not parse, was not logged either. It now has the outcome `Unread`, which `TestACallWhoseRequestCannotBeReadIsLogged` shows.

**No promise is broken by what remains.** A holder can still leave unfinished the calls that its role allows. The manual promises no limit on those, and revoking the holder ends them.

**Test.** `TestACallIsRefusedBeforeItsRequestIsRead`.
