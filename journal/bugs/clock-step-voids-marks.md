# A step of the clock voided a node's marks

**Found** by a model that read the code while it tested the core on 001dc447.

**How it showed.** If the time of day stepped by over 10 minutes around a restart, the node started as after a reboot. Beside an absent node, its shards would then wait.

**Cause.** Marks lapsed by their file's time of modification.

**Fix.** The file also has the machine's uptime at its last renewal, in bytes that 94be405 ignores. It lapses only if it is old by both, since that release renews only the first.

**Test.** `TestMarksOutlastAStepOfTheTimeOfDay`.
