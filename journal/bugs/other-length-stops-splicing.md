# One meter's length stopped the splicing of others

**Found by** a model that tested repair on 94be405.

**How it showed.** Once any meter was registered with 32 bytes, no `full` frame of 56 bytes was rebuilt from a copy with a damaged address.

**Cause.** A size that `strong` has at some registered length was taken for `strong` alone, unless a `lean` frame had it too. Only a whole address could undo that.

**Fix.** A node now takes every size that a `full` frame can have for either code, and goes by the chunk checks, and then by the meters at the address. Such a copy is noise only if it is so in both codes.
If the Full search of a doubtful group finds nothing likely, a Quick one follows in the other code. Stations keep their guess, except at the size of a usual `full` frame, so that a `strong` fleet keeps true marks.

**Test.** `TestAnotherMetersLengthStopsNoRepairOfALoneCopy` and `TestCopiesWhoseDamageLiesInDifferentChunksAreSpliced`, in `internal/core/search`.
