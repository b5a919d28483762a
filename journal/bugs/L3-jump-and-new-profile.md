# A meter that jumped far and changed its profile was never found (L3)

**Found** by a model that tested kept frames on 94be405, as real processes.

**How it showed.** Meters jumped 20,000 counters and changed from `spread` to `full`. All 50 clean frames got `bad_tag`.

**Cause.** The far search looked only 16,000 counters ahead in a profile that the meter was not known to use.

**Fix.** The last frame of each search goes the whole million, since it holds up no other, and one find proves all of its run. So does every search that the surplus pays for, which covers the frames that came while the leader had over 8,192 to search.

**Cost.** A lone frame with a tag that nobody verifies takes about 12,000 trials for each meter at its address, where it took 4,200. They run in the background, within the same limit of CPU.

**Test.** `TestAMeterThatJumpsFarAndChangesItsProfileIsFound`.
