# In a fleet that goes on joining, no round of `sync` satisfies `cluster recovered`

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Plain use of the restore, with The Things Stack. One meter joins between the round's visit and the command.

**How it showed.** The round stores all 300 meters. The command says "it has 303 current sessions, and has been given 301", and advises another round, which ends in the same way. Only `--force` opens the cluster, and that also skips the checks of stations and consumers. It also refuses with no join after the restore, if a session was pending at the backup and its meter has since gone on to another. By the code, a device that joins for the first time does the same with either server.

**Cause, mostly from reading.** `checkImports` in `cmd/reweave/recovered.go` compares a round's count with the sessions that the cluster has now, pending ones included. What `storeJoins` puts is never counted, and `storeListed` takes a joined device's sessions out of the round's count.

**What would be right.** The cluster counts the meters that have not been put since the restore. That would mend find 8 too.

**Test.** `experiments/finds`: `TestFinds/joins-keep-the-cluster-shut`, which is expected to fail.
