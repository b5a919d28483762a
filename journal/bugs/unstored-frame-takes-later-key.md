# After a restore, a frame that no table or topic has was decrypted with the newest AppSKey

**Who found it.** The model that mended `resent-under-new-app-key`. It is what is left of that.

**How it shows.** A meter's AppSKey changes after the backup, and every table and topic lacks its `plain` frames, or those of version 1, from before the change. They come as garbage.

**Cause.** Nothing that outlives the cluster says when the key changed, apart from the admin log, and the import took the backup's key for a mistake.

**Fix.** Those frames wait until an import gives the time of the change. See [the design](../which-app-key.md). If the key has changed twice since the backup, import each in turn, with its time.

**The test.** `TestAFrameThatNoStoreHasKeepsTheAppSKeyOfItsTime`.
