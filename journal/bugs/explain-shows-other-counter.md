# `explain` showed frames of another counter

**Who found it.** A tester, which was a model, found it on real processes of 94be405, while it tested repair, `status` and `explain`.

**How it showed.** `explain EUI 5` showed the failed frame of counter 261, and said to check the keys. Frame 262 was listed as a copy of reading 6.

**The cause.** An intact frame was matched by its counter's low bits alone.

**The fix.** Without a reading, it must also lie between the neighbours' times. With one, it must be a copy of the frame that was sent, or have its ciphertext.

**The cost.** None.

**The test.** `commands.TestExplainShowsEveryCopyOfATransmissionAndNoOther`.
