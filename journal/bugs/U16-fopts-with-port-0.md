# The encoders accept FOpts with port 0

**Found by** the project's [final review](../final-review.md), and listed for 94be405 by a model that reviewed it.

**How it shows.** LoRaWAN forbids MAC commands in FOpts and on port 0 at once. Both encoders write such a frame, and Reweave delivers it as it was sent. The registry also takes port 0 for a meter's usual one.

**Why it stays.** Nine of the published test vectors are such frames. They belong to version 1 of the frame format, and are never rewritten, so an encoder that refused them would fail that version's own test.
A usual port of 0 is valid LoRaWAN, and is what a program gets that leaves `fport` out, as it may for a `plain` meter. Refusing it would break those programs.

**What was tried.** A refusal in `Uplink.check`, which is two lines. `TestPublishedVectorsAreTheGoEncoders` then fails, as any refusal must: each of those nine vectors gives the frame that one such call has to return, and the fix needs an error from the same call.
Firmware that checks itself against the vectors would stop passing. And a meter whose usual port is 0 would lose each reading that goes with a MAC command, which Reweave delivers today.

**Test.** The expected failure `TestFOptsWithPortZeroAreRefused`, in `frame`.

**Fixed** with [version 2 of the frame](../frame-version-2.md), which has vectors of its own. Both encoders refuse such an uplink, and the cluster still accepts one. The nine old vectors are now checked by verifying their frames, and all the others by encoding them as before.
The expected failure became a case of `frame.TestUplinksThatNoFrameCanCarry`.
