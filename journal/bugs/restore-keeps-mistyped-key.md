# A restore withholds the readings that the lost cluster decrypted with a wrong AppSKey

**Who found it.** A model, as a tester of the fix of `resent-under-new-app-key`, which caused it. Release 0.6 delivers these readings under the right key.

**How it shows.** After the backup, a list gave six meters wrong AppSKeys, and the right list followed. A table that had lagged never got the 12 readings from in between. They wait as `key_in_doubt`, and `status` need not name their meters. If the wrong key is the backup's, they come as garbage instead, as they did in the lost cluster.

**The cause.** A reading comes again only under the key that it had in the store, and nobody imports a key that was wrong.

**It is open.** The cluster cannot tell this from a key that was changed twice, for which 0.6 delivers garbage. A list of wrong fingerprints, as `meters correct` takes, is the next to try. The store that was current has each reading's ciphertext, so `meters correct --readings` can still decrypt it.

**The test.** The script of this name, which is expected to fail.
