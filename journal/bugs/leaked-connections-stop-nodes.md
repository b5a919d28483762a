# One consumer that never closes its connections can stop every shard, and shut the operator out

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault, which is a consumer that makes a connection for each call. The script gives the nodes 4,096 open files. The systemd unit gives 262,144, and each idle connection takes about 60 KB, so there a node's memory runs out first.

**How it showed.** The logs say "cannot write the log" and "No leader in shards 0-11", and no report is acknowledged. The operator cannot connect to ask for `status`, or to revoke the credential. That lasts for as long as the consumer runs.

**Cause, mostly from reading.** `server.accept` in `internal/server/listen.go` and `gate.watch` in `gate.go` count no connections, for a credential or in all, and keep no descriptors for the log and the feeds. An idle connection is never closed. Only streams have quotas.

**What would be right.** One credential has a bounded number of connections, and clients together never take the files that the node needs for itself.

**Test.** `experiments/finds`: `TestFinds/leaked-connections-stop-nodes`, which is expected to fail.
