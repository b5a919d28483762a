# Erasing a twin delivered its payloads under the other's EUI

**Found** by a model that tested erasure on 03410128, as real processes.

**How it showed.** Two devices had one session, so their frames were kept. Erasing one delivered all ten as readings of the other.

**Cause.** A kept frame counted as erased only by the EUI of the session that verified it.

**Fix.** At level 4 the EUIs of ended sessions with the same address and key count too. Nobody can tell whose such frames are, so erasing either twin ends them all. Removing a twin still gives them to the other.

**Test.** `TestAnErasedTwinsKeptFramesDoNotGoToTheOther`.
