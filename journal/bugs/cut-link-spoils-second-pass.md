# A second pass ended although its copies had not met

**Found** by a model that tested the core on db888d70.

**How it showed.** Second copies came 40 s late while one link was cut. With no pass owed any more, 372 of 400 frames had readings.

**Cause.** [The nodes chose different gatherers](cut-link-loses-live-repairs.md), and a round took its search for whole unless a node had restarted or shed work.

**Fix.** A round runs only on a node that hears every node that is up, and only if no node of release 0.6 has a cut link. Each change of a node's ways or connections counts as lost work, so the round repeats its search.

**Cost.** The passes of a cut link's ends wait for the link, as they did. A link that keeps breaking now delays every node's passes.

**Tests.** `TestASecondPassOutlastsACutLink` and `TestNodesThatSayTheyAgreeOnGatherersDo`.
