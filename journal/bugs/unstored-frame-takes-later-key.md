# After a restore, a frame that no table or topic has is decrypted with the newest AppSKey

**Who found it.** The model that mended `resent-under-new-app-key`. It is what is left of that.

**How it shows.** A meter's AppSKey changes after the backup, and every table and topic lacks its `plain` frames, or those of version 1, from before the change. They come as garbage.

**It is open.** Nothing that outlives the cluster says when the key changed, apart from the admin log. Holding such frames back was thought through, and not built. It would also hold those under the new key, which are right today, and the operator could only release all of them under one key. An import that takes the time of a change, as a removal does, is the next to try.

**The test.** `TestAFrameThatNoStoreHasKeepsTheAppSKeyOfItsTime` is an expected failure.
