# An enabled device's backlog was decrypted with an AppSKey that came after it

**Found** by the model that mended [the same for disabled devices](disabled-time-comes-as-garbage.md).

**How it showed.** A station held a meter's frames while its AppSKey was changed and confirmed. `plain` frames and those of version 1 then gave garbage, and those of version 2 expired.

**Cause.** An enabled session forgot its old key at the confirmation.

**Fix.** It keeps that key, and its frames from before the suspension wait until the operator says which they have. See [the design](../which-app-key.md).

**What failed.** An earlier attempt gave those frames the old key. After an outage the suspension comes hours after the change, so the backlog in between became garbage.

**Test.** `TestFramesFromBeforeAnAppSKeyChangedWaitUntilTheOperatorSaysWhen` replaces the expected failure. It has the change before, among and after the held frames.
