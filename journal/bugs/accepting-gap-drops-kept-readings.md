# Accepting a gap in PostgreSQL also dropped what the cluster still had

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** Both tables were restored from an old backup, and the cursors deleted, as the manual says. The table never got 5,100 readings that the cluster had.

**Cause.** A missing cursor began where the name had confirmed.

**Fix.** In a table that has rows, a missing cursor begins after its shard's last row. The forwarder then moves only the cursors that the cluster refuses, to the oldest reading, and logs each gap. It may do so again for a minute, since history goes on expiring while it starts.

Beginning every shard at its oldest reading would have stored rows twice wherever the backup was still within the history. A table with no rows cannot be told from a new one that its owner made ahead, and still begins where its name does.

**Test.** `TestATableWithoutItsCursorsGetsAllThatTheClusterStillHas`. Skipping what has expired takes over a minute of history, and only the tester's script covers it.
