# A start that ran out of open files lost acknowledged readings

**Found** by a model that tested replication and storage on 94be405.

**How it showed.** Nodes started with a limit of 1,024 open files while 1,800 stations knocked. They called some checkpoints unusable, and those shards then waited until a loss was accepted.

**Cause, fix and tests.** `EMFILE` was taken for damage, as in [wrong-owner-at-start-loses-log.md](wrong-owner-at-start-loses-log.md). The node now exits, and changes nothing.
