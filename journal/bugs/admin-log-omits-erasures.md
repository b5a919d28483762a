# The admin log named only 16 meters of an erasure

**Found** by a model that tested the operator's tools on 94be405.

**How it showed.** After a restore, an operator repeated the erasures that the log listed. Of 40 meters that one command had erased, 24 came back.

**Cause.** Every call's line was cut to 16 EUIs.

**Fix.** A removal or an erasure is followed by further lines with all the rest, 500 to a line, so that no log collector cuts them.

**Test.** `TestAdminCallsAreLoggedAndGetNoKey`.
