# `forward kafka` accepts a cursor topic that is limited by size, and not compacted

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

[The tester's notes](../runs/testers) have its cause.

**Test.** `experiments/finds`: `TestFinds/size-limit-on-cursors-passes`, which is expected to fail.
