# A put undoes a `meters set` that ran beside it

**Found by** a model, by reading, in the [check of the desk's commands](../runs/check-of-desk.md). A test then showed it, for a join and for an import of a known session.

**How it showed.** `meters set --fport 9` succeeded while a put that left the port out was between two of its commands. The meter ended with its old port.

**Cause.** A put reads the settings that it lacks, and writes the whole header back. The order of tickets counted only commands that change a meter, so a change could land between the read and the write. For a join, the two calls even write to different shards.

**Fix.** A leader counts a description under a ticket as a change of its meters, as it already did for external ids. Whichever call has the earlier ticket is repeated.

**Cost.** Two calls about one meter abort each other in a slightly longer window. The client repeats them.

**Test.** `TestAPutResetsNoSettingThatWasSetMeanwhile` in `internal/core/registry` pauses the put before each of its commands.
