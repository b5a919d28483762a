# After a restore, readings from before a change of the AppSKey came again as garbage

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** Ten meters got new AppSKeys after the backup. The table that had lagged got 20 rows of garbage, labelled `clean`.

**The cause.** The import replaced the key for every counter. The backup had the old key and the other table had each reading's fingerprint, and the shard kept neither.

**The fix.** From level 6 on, the list of witnessed readings notes each fingerprint that is not the backup's. A put keeps the key that it replaces for as long as that list is open. A listed frame is decrypted with the key that its store names, and waits as `key_in_doubt` if the session has no such key. A frame of version 2 under the old key now verifies too.

**What else was considered.** A boundary in time or in counters for each session would be smaller, but cannot show a second change. A fingerprint in every row of the list would change a table of level 5.

**The cost.** A new section in a shard's head, of 19 bytes for each such reading, and 28 bytes for each changed session, for up to two days. Each has room for 65,536. A reading past the first limit is given up, and a session past the second is treated as before. While the list is open, each reading costs one more look-up in it.

**What remains.** See `unstored-frame-takes-later-key.md`.

**The test.** `TestAFrameThatIsSentAgainHasTheAppSKeyOfItsTime`, `TestTheBackupsAppSKeyServesItsReadingsThoughNoStoreHasSeenTheNext`, and the script of this name.
