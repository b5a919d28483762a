# `accept-loss` said that it had restarted a shard that still waited

**Found** by a model that tested the operator's tools on ca96bc93.

**How it showed.** Four nodes lost three, which held all of one shard. The `replace` that `accept-loss` advised never ended, and a second `accept-loss` printed "Restarted 1 of 1" in vain.

**Cause.** Empty replicas decline to be forced until all three answer, and the command took the call for the result. `replace` waited for a group that had nothing to move.

**Fix.** A group with no data counts as restarted only once it has a leader. A command that brings in a node does not wait for such a group, and says what it needs. It still waits during a drain, whose end bars a node.

**Test.** `TestALoneSurvivorIsToldTheTruthOfAShardThatItLacks`.
