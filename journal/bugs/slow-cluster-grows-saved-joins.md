# slow-cluster-grows-saved-joins

A tester, a model, found this while checking the fix of `restart-forgets-a-rounds-sessions`.

**How it showed.** Each packet from `sync` to the cluster was held up for 0.8 s, while four meters joined each second and rounds followed each other.
The `.joins` file reached 1,594 and 1,608 lines for 500 meters in two runs, and most of them were already stored. With a fast link there was no file.
No reading is at stake. `docs/sync.md` says that the file is deleted once the cluster has all its answers, which stays true.

**Cause.** `unstored.save` only appends, and deletes the file when all of it is stored. That moment never comes while every answer waits for over two seconds and new ones keep coming.
Joins alone could do that before. Now a round adds a line for each device. A start reads the whole file into memory.

**Not fixed.** No code was tried. Dropping the stored lines would also drop what `Meter.later_than` is made from after another restart, so it needs more care than the harm justifies.

**Script.** `experiments/finds/testdata/synccheck/slow-cluster-grows-saved-joins`.
