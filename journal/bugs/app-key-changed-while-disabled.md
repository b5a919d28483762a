# An AppSKey that changed while a device was disabled gave garbage

**Found** as a lead by a model that tested the registry's fixes on bb23cacf, and then shown on real processes. It came with [one of them](rekeyed-while-disabled.md).

**How it showed.** A disabled device got another AppSKey, sent three frames, and returned with a new session. The old one woke, and the frames were decrypted with the former key and labelled `clean`.

**Cause.** `sync` did not ask for a disabled device's keys, so nothing compared them.

**Fix.** It asks for them, which ChirpStack's `GetActivation` allows, and sends them with each round's call to disable the device. The shard suspends or settles the dormant session as it would a live one. A device whose keys cannot be read is still disabled, and counts as `failed`.
A put that only compares was the other choice, but an earlier release's node would have stored it.

**Cost.** A disabled device takes two requests in a round, as any other does.

**Left.** A key that is taken up and left between two rounds is never seen, whether or not the device is disabled. The server's answers and the frames' tags are then those of a meter that never changed it, whose frames must be delivered. That is [U5](U5-wrong-app-key.md).

**Test.** `metersync.TestAnAppSKeyThatChangesWhileADeviceIsDisabledIsNoticed`. `registry.TestDeliveriesFollowWhatBecomesOfDevices` checks every key against a model, through joins, changes of key, disabling, removals, twins, mending, calls that fail halfway and restarts.

**With [version 2 of the frame](../frame-version-2.md#sync)** what was left gives no garbage, and the frames wait for their key.
