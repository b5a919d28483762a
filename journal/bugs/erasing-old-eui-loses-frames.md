# Erasing a former EUI loses the meter's later kept frames

**Who found it.** A tester, which was a model, showed it on real processes of 3da840a6, while it tested the fixes of the registry and of erasure.

**How it showed.** Meters were moved from wrong EUIs to the right ones, and later had frames kept. Erasing the wrong EUIs lost all 100. 94be405 delivers them.

**The cause.** `delivery.isErased` applies the erasure of any ended session with the same address and key, whenever that ended. It came with [another fix](erased-twin-delivered.md), which stays, since billing one meter's payloads to another is worse.

**The fix.** An ended session has a claim to the frames under its keys until another meter takes those over, by being put or by outliving it as its twin. An erasure covers what came before both itself and the end of that claim. `erasedframes.go` has that one rule, for kept frames and held copies.

Ending the claim with the session was the first idea. It gives a twin the frames that came while both were removed. Comparing offsets alone fails once frames are moved, so the list of erasures also notes each handover, and a moved frame keeps its side of it.

**The cost.** The claim lies where the row's key was. A checkpoint has 16 bytes for each command that hands keys over, while frames from before it wait. A session that ended below level 4 has no claim, as in 94be405.

**The test.** `TestErasingAFormerEUISparesTheMetersLaterFrames`, and `TestAnErasureCoversJustTheKeptFramesThatMayBeItsMeters`, which holds random puts, removals, erasures and moves against a model.
