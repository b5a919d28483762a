# A second restore into a new PostgreSQL instance lets readings pass the owner's trigger

**Found** by a tester, which was a model, on ec14d8fc.

**How it shows.** While the forwarder runs, `pg_restore` puts a dump into a newly made instance, and later into another. After the first, the owner's trigger had seen all 1,500 readings. After the second it had seen 500. The table itself was whole.

**Promise.** docs/forward.md, "Backups": a forwarder stores nothing in tables that are new to it while `pg_restore` is connected, and waits for their triggers.

**Cause.** `checkRestored` knows its tables by the oids of the cursor table, its key and its file. New instances give out the same oids in the same order. So once the key is back, the tables pass for the old ones, while the indexes are still being built and the triggers are yet to come.

**Right behaviour.** The identity also has the instance's, or the forwarder remembers that it has seen the tables gone.

**Script.** `experiments/finds/testdata/edge/same-oids-hide-a-restore`.
