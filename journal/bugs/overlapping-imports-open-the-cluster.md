# `cluster recovered` counts a meter twice if two imports have it, and so can open with stale keys

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. The operator imports the server's export to save time, as the manual suggests, and a running `sync` makes its round too. A second list is forgotten, whose meters have new AppSKeys. The manual warns of lists that overlap.

**How it showed.** `cluster recovered --yes` opens with 40 of 45 meters imported, and the table gets 20 rows of garbage.

**Cause, mostly from reading.** `checkImports` in `cmd/reweave/recovered.go` adds up counts, and does not know which meters they are of.

**What would be right.** As in find 3.

**Test.** `experiments/finds`: `TestFinds/overlapping-imports-open-the-cluster`, which is expected to fail.
