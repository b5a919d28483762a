# A new Kafka forwarder waited for good if its first commit failed

**Who found it.** A tester, which was a model, showed it on real processes of 4e4662be, while it tested the fixes of the forwarders and the figures.

**How it showed.** The broker was away for 40 s before the first reading. The forwarder then stored none of 300, and said that its cursors were gone.

**The cause.** [An earlier fix](named-forwarder-spoils-restore.md) made a process wait for cursors that had vanished. Kafka stores its cursors only with its first readings, so an outage before those looked like their loss.

**The fix.** The rule is PostgreSQL's alone.

**The test.** `TestKafkaGoesOnAfterItsFirstCommitFails`.
