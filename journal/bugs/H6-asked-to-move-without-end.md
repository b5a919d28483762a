# Stations with a fixed list were asked to move without end

**Found by** a model, in the run that grew a cluster under load: see [twenty-four-nodes](../twenty-four-nodes.md). It was still open in 94be405.

**How it showed.** Stations that knew only the first three nodes made 50,000 reconnections.

**Cause.** A crowded node sent some stations away every 500 ms, whether or not that helped.

**Fix.** The wait doubles, up to an hour, while the nodes under their share gain no stations. It starts afresh when they do, or when the number of open nodes changes.

**Tests.** `TestStationsThatCannotReachANewNodeAreSoonLeftInPeace` in `internal/core/fitness`. The growth was not run again on real processes.
