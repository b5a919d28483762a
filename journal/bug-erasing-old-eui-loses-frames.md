# Erasing a former EUI loses the meter's later kept frames

**Who found it.** A tester, which was a model, showed it on real processes of 3da840a6, while it tested the fixes of the registry and of erasure.

**How it showed.** Meters were moved from wrong EUIs to the right ones, and later had frames kept. Erasing the wrong EUIs lost all 100. 94be405 delivers them.

**The cause.** `delivery.isErased` applies the erasure of any ended session with the same address and key, whenever that ended. It came with [another fix](bug-erased-twin-delivered.md), which stays, since billing one meter's payloads to another is worse.

**The fix.** None yet, for lack of time. It should cover only the frames that were kept before the erased session ended.

**The test.** `TestErasingAFormerEUISparesTheMetersLaterFrames` is an expected failure.
