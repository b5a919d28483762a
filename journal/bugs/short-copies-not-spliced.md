# Short copies were not spliced

**Found by** a model that tested repair on 94be405.

**How it showed.** Two stations each lost another chunk of a 26-byte frame, and 3 of 200 readings were rebuilt.

**Cause.** The test for grouping left out nine bytes for a `plain` header, though the search has no `plain` frames. Too few were left.

**Fix.** The search compares whole frames. The address counts too, since in a 16-byte frame it may be all that two copies share. Two more causes were found by working through the cases of the property test:

- In a frame of 23 bytes, the two chunks that both copies have may hold no four aligned bytes. So the last four bytes are indexed too.
- In a large fleet, a copy that lost its last chunk looks foreign, and never went to meet a sibling that lost its first. It now does, if it shows a meter's address and the node is calm. Under load such a pair still meets only by luck or by history.

The test draws the profile, length, data rate, address, FOpts and a second registered length. `-fleets N` adds N random fleets of 100 frames each.

**Test.** `TestCopiesWhoseDamageLiesInDifferentChunksAreSpliced`, in `internal/core/search`.
