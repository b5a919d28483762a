# A dropped trigger and `VACUUM FULL` were taken for a restore

**Found** by a tester, which was a model, on eefb2a3c. Release 0.6 does not have it.

**How it showed.** The owner dropped a trigger, and ran `VACUUM FULL` before the forwarder's next transaction. Readings then waited for that trigger until the forwarder was restarted.

**Cause.** The cursor table counted as made again whenever its file had changed.

**Fix.** Triggers, rules and policies are awaited only if the table or its key is new. A new file still makes readings wait for a `pg_restore`.

**Test.** `TestAVacuumAfterADroppedTriggerIsNoRestore`.
