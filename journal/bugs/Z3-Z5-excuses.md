# The audit and the simulation excused too much

**Who found it.** A reviewer, which was a model, read the tests of 94be405 (Z3 to Z5).

**How it showed.** Half a second without a majority forgave 10 s more, and overlapping faults were not timed at all. Any N missing verdicts passed if N had been erased or had aged out. Early frames had no deadline where room was short, and the last wait had no end while anything came.

**The cause.** Each had been loosened after a seed failed.

**The fix.** An excuse now only stops the deadline. Overlapping faults are timed whenever at most one node is in trouble, as judged by what was done to it. A missing verdict is excused only if its own report was old enough, or came from an erased meter's address. The two deadlines are back.
The rule of identity failed 3% of runs at first. Those runs had ended while verdicts were still due, since the count had covered them. Now they wait, and 800 new runs pass.
Two scenarios had leaned on the restart. One suspends every machine each second, and a node serves no reader just after a pause, so that time is excused too. The other pauses all nodes as they start: the pause is excused, and its own limit of 10 s from the start is now asserted directly.

Three excuses went by class, and now go by the frame. A lost place is excused only at the entry that closes that frame's counter, if the shard counts a loss there and the run has made its table small.
Three days excuse only a frame that had some reason to be kept. A removal at level 2 excuses only what was sent before the meter was put again.

**The test.** The case "a verdict late around a short excuse" in package `audit`, and the random runs themselves.
