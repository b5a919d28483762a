# A mistyped AppSKey outlived its correction, if the device was disabled

**Found** by a model, as tester of the fix for [disabled-time-comes-as-garbage](disabled-time-comes-as-garbage.md), which caused it.
The server had mistyped AppSKeys for three devices. They were disabled, a round came, the keys were corrected, and the devices were enabled and confirmed. All 30 readings from the disabled time came as garbage.

**Cause.** A round that sees the old key at the server was taken to show that the meter still used it. The server's answers are the same whether a key is changed or put right, and only version 2 of the frame shows its key.

**Fix.** The frames wait until the operator says which it was. A first fix had a default, which [was wrong for a typo](confirming-a-typo-keeps-it.md), and the script had to be given a new flag.
The script now confirms as release 0.6 advises. It answers only if it is asked, and requires every reading.

**Test.** `TestAMistypedAppSKeyIsCorrectedWhileItsDeviceIsDisabled`, and the script of this name.
