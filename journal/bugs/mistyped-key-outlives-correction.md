# A mistyped AppSKey outlived its correction, if the device was disabled

**Found** by a model, as tester of the fix for [disabled-time-comes-as-garbage](disabled-time-comes-as-garbage.md), which caused it.
The server had mistyped AppSKeys for three devices. They were disabled, a round came, the keys were corrected, and the devices were enabled and confirmed. All 30 readings from the disabled time came as garbage.

**Cause.** A round that sees the old key at the server was taken to show that the meter still used it. The server's answers are the same whether a key is changed or put right, and only version 2 of the frame shows its key.

**Fix.** The put says which it is, in `app_s_key_replaced`. `sync --confirm-keys` sets that unless `--old-key-wrong` is given, and the log's advice names both flags. An import puts a key right, as the manual always said.

**What remains.** An operator who corrects a typo with `--confirm-keys` alone, as release 0.6 advised, gets garbage from the frames that waited, which `meters correct` mends. To refuse that command until one story is chosen would stop every script that uses it. So the script of this name had to be given the new flag.

**Test.** `TestAMistypedAppSKeyIsCorrectedWhileItsDeviceIsDisabled`, and the script of this name.
