# A revoked gateway hid its replacement from `rotate`

**Who found it.** A tester, which was a model, found it while it tested the guards and limits of 94be405.

**How it showed.** A stolen gateway was revoked and replaced under its EUI, and went on dialling. `rotate` listed nobody as behind, and cut off the new one.

**The cause.** The roster kept one serial for each identity and step, and took it from the last connection, even a refused one.

**The fix.** The roster keeps each serial apart, and a barred connection does not enter it. A revoked credential also no longer counts as its identity's renewal.

**The test.** `roster.TestEachCredentialOfAnIdentityIsToldOfBeforeAnyRotation` and `health.TestARevokedCredentialDoesNotStandForASoundOne`.
