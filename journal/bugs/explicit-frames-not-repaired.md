# Explicit frames were not repaired

**Found by** a model that tested repair on 94be405.

**How it showed.** `full` meters set ADRACKReq, and were heard once with a burst of three bytes. At SF7, SF9 and SF12, 1 to 3 of 200 were rebuilt.

**Cause.** Where a usual frame can have the size at any data rate, the explicit form got a trial only for a likely candidate. Where it has it at that very rate, the search also dropped the other candidates.

**Fix.** The check bytes tell the forms apart without a key. So if a candidate has no usual form, the explicit one gets that trial, and the search keeps all of its Quick candidates.
The property test then still lost some such frames, from two copies that splicing mends. The usual equations gave a wrong solution that seemed likely, and so the explicit ones were never tried. Now they always are.

**Test.** `TestAnExplicitFrameIsRepairedAsALeanOneIs` and `TestExplicitFramesOfAUsualSizeAreSpliced`, in `internal/core/search`.
