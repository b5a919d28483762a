# A damaged copy was taken for intact because of its reason

**Found by** a model that reviewed the design of 94be405, by reading.

**How it showed.** In a small fleet, a copy whose damaged address was that of a meter with another length was never searched, and shared no verdict. A removed meter's damaged frames were called `wrong_length`.

**Cause.** A held copy counted as intact if its reason was one that intact frames get, and damaged ones get `wrong_length` too. That reason also counted sessions that had ended.

**Fix.** A copy of any length but the cluster's own, which is the only kind that can get that reason while damaged, is judged by its checks. Only a live session makes a length wrong.

**Test.** `TestADamagedCopyThatSeemsOfAWrongLengthIsSearchedAndExplained` and `TestARemovedMetersDamagedFrameHasNoWrongLength`, in `internal/core/shard`.
