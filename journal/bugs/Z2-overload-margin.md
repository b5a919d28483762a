# `TestOverload` has a thin margin on a shared machine

**Who found it.** Checks of 94be405, by models, noted it.

**How it showed.** The test requires 70% of the best 2 s on the way up. It passed four runs beside other work, and kept 121, 100, 91 and 77%.

**The cause.** The peak is the best of a few short samples. Those peaks were 14,800, 35,600, 39,800 and 55,300 reports a second on one processor of the same machine, and the share fell as the peak rose. In one run, successive samples past the limit were 27,700, 24,200 and 39,800.
So the share depends on how the machine's speed and the acknowledgements' timing vary, as well as on the nodes. The two were not separated.

**The fix.** None. A mean of two samples would have raised the worst run to 86%, but it lowers the bar, so the test is unchanged.

Four more runs on caa4a9b9, also beside other work, kept 95, 122, 95 and 97%. Their backlogs took at most 82 of the 180 s that are allowed.
