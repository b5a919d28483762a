# An import that leaves out an AppSKey takes it away

**Found by** a model, among the limits in the manual. A test then showed it.

**How it showed.** Under `--no-app-s-key`, a row with an empty or wrapped key took away the key that its session had. Later readings had no payload, or were kept if they were of version 2. `sync` did that in each round to a key that the operator had imported.

**Cause.** A key that was missing meant the same as `none`.

**Fix.** Such a row sets `keep_app_s_key`. From level 6, a live session then keeps its key or its fingerprint. A suspended one does not, since nothing has confirmed its key. `none` still takes a key away, as it says.

**Cost.** The API has one more field. If the server's hidden key changes within a session, the old one stays in use, as it would with no import.

**Test.** `TestAnAppSKeyThatIsLeftOutIsKept` in `internal/core/registry`.
