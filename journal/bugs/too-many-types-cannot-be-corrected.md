# After a list with too many types, the right list is refused too

**Found by** a model, as tester of limits.

**How it showed.** A list of 60,000 meters had serial numbers for types, and filled each shard's table of 4,096 kinds. The corrected list, with one type, was refused each time, and so was every other new type.

**Cause.** The right kind needs a number before any meter has given up its wrong one.

**Fix.** A row has 14 bits for that number. From level 6, the numbers from 4,096 to 16,383 are for commands that give few kinds to many meters: at most 16, and one more for each 16 meters. A single meter gets one only if it is live, so that adding meters one by one cannot use them up. The manual now names the limit.

**What else was considered.** Freeing a meter's own number first fails as soon as two meters share each wrong type. Refusing the list in the command would leave the API, and clusters that are full already.

**Cost.** A checkpoint of level 6 may list up to 16,383 kinds. A command's meters are looked at once more, and only if the table is full.

**Test.** `TestTheRightListMendsOneWithTooManyTypes` in `internal/core/shard`.
