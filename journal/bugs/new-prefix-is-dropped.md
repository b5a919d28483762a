# Intact frames under a new prefix can be acknowledged and dropped, if strangers have filled their room and the keys come later than the history reaches

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. Other networks' frames have filled a station's share, and the first keys of a new prefix come later than the history reaches. The script has `--kept-bytes 1MB` and `--history 1m` to stand for that.

**How it showed.** 50 of 50 readings never come, though their keys came after 70 s. They count as dropped, among the strangers' frames.

**Cause, mostly from reading.** The rule of docs/meters.md, "Late keys". It keeps the strangers' older frames, and drops each new one.

**What would be right.** The promise names this limit, or the operator can name a prefix in advance.

**Test.** `experiments/finds`: `TestFinds/new-prefix-is-dropped`, which is expected to fail.
