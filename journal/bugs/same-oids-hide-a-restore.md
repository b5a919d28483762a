# A second restore into a new PostgreSQL instance let readings pass the owner's trigger

**Found** by a tester, which was a model, on ec14d8fc.

**How it showed.** While the forwarder ran, `pg_restore` put a dump into a newly made instance, and later into another. After the first, the owner's trigger had seen all 1,500 readings. After the second it had seen 500. The table itself was whole.

**Cause.** `checkRestored` knew its tables by the oids of the cursor table, its key and its file. New instances give out the same oids in the same order. So once the key was back, the tables passed for the old ones, while the triggers were yet to come.

**Fix.** Tables in an instance with another system identifier are new. A server that has started since the last look is also searched for `pg_restore`, which covers instances that were copied from one image, and roles that may not call `pg_control_system`.
Remembering that the tables had been gone was rejected, since a forwarder that is backing off may never see that. So was taking every restart for a restore, since a trigger that is dropped during maintenance would then stop the readings.

A restore by `psql`, with the same oids, was still overlooked where the identifier was the same or hidden. A dump adds the cursors' key after their rows, whereas a row that a forwarder has written is no older than the key. So after a restart, tables are also new if all their cursors are older than the key, by `xmin`.

**Limit.** That needs the right to read the whole cursor table. If another forwarder has already written to the restored tables, they pass for the old ones.

**Cost.** After a restart of the server, readings also wait for a `pg_restore` of other tables, as they do after the forwarder's own start.

**Test.** `forward.TestTablesWithTheSameOidsInAnotherInstanceAreNew`, `TestTablesThatADumpHasBroughtAreNewThoughNothingElseShowsIt`, `TestARestartAwaitsPgRestoreButNoDroppedTrigger`, and `TestFinds/same-oids-hide-a-restore`.
