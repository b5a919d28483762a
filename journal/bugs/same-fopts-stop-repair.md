# Equal FOpts stopped repair

**Found by** a model that tested the meters' state machine on 94be405.

**How it showed.** After 300 `full` meters had been heard with the same FOpts, none of 40 others that sent them with one damaged byte was rebuilt.

**Cause.** The table of delivered frames hashes five bytes, which can be the port and FOpts. It then named an unrelated meter. The search referred the copy there and dropped it, and nobody searched it when the referral explained nothing.

**Fix.** The hint now only delays a copy. It is referred and also grouped, and is searched after 400 ms unless the answer has come. In a large cluster, a hint no longer hides the senders that history suggests.
The price is a look-up and a place in the pool for each copy with a damaged address and a clean sibling. A wrong hint still makes a reading 400 ms late.

**Test.** `TestACopyThatAHintDoesNotExplainIsSearched`, in `internal/core/search`.
