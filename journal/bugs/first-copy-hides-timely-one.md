# A later copy of a frame hid one that was heard before its meter was disabled

**Found** by a model, as a tester of release 0.6.

**How it showed.** A gateway's backlog was acknowledged as `unknown_meter`, and none of 120 readings came. Another copy of each frame had come just before, with a guessed time or from a repeated transmission.

**Cause.** The leader kept only the first copy of the same bytes in a minute or two, and a cold session goes by that copy's time.

**Fix.** The leader remembers when each kept copy was heard. It keeps another that was heard a second or more earlier, or whose time is sure where the first's was a guess. Rebuilt frames follow the same rule.

**What else was considered.** A key with the second of hearing needs no new table, but would keep every repeat of an unanswered frame.

**Cost.** A leader's table takes 768 KB. The copies of one frame are kept twice if the second's node has a clock that is a second slower.

**Test.** `TestALaterCopyDoesNotHideOneThatWasHeardInTime` in `internal/core/shard`, and the script.
