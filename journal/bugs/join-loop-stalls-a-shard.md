# A meter that has joined thousands of times stalls its shard at each put

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault, which is a meter that hears no answers and asks to join once a minute for a week. Each offer is put as pending, as meters.md says. Any later put of its current session is then enough. With a join every two minutes each put stops the shard for 2.7 s, and with one every five for half a second.

**How it showed.** All three replicas hang on one entry, and the shard loses its leader. `PutMeters` is aborted, the client repeats it, and each repeat hangs the shard again, so the call does not return. Other meters' reports wait in their stations meanwhile, and consumers' streams break.

**Cause, mostly from reading.** `Registry.wake` in `internal/core/registry/wake.go` names all but the last 16 of the meter's sessions at every put, and `lifecycle.wakeAll` in `internal/core/shard/wake.go` returns each one that is replaced. `Directory.Relist` in `internal/core/shard/sessions/directory.go` then reads and sorts the whole roll once for each, within one entry.

**What would be right.** A put costs at most one pass over the roll, and a meter's joins hold up no other meter.

**Test.** `experiments/finds`: `TestFinds/join-loop-stalls-a-shard`, which is expected to fail.
