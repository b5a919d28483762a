# After a backup of 0.6 was restored and made final, readings came again under the backup's AppSKey

**Who found it.** A model, as a tester of the fix of `resent-under-new-app-key`, which caused it. No release has it.

**How it showed.** Six meters got new AppSKeys after a backup of release 0.6. The restored cluster was made final before the import, as the changelog advises. A table that had lagged got all 12 later readings as garbage.

**The cause.** A restore notes only the readings that had another key than the backup's, and below level 6 it cannot note any. After the rise, the shard took the lack of a note for the backup's key.

**The fix.** A shard stores whether its restores have made those notes. If one has not, a reading with no note gets the imported key, as in 0.6.

**The cost.** One byte in the head of a restored shard. After the restore of a backup below level 6, readings from before a change of the key still come as garbage.

**The test.** `TestARestoreOfTheFifthLevelThatIsMadeFinalDecryptsWithTheImportedKey`, and the script of this name.
