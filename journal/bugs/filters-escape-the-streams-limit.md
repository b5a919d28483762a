# One consumer's longest filters can take gigabytes of a node

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. A consumer opens a quarter of the streams that it may, each with the longest lists of stations and meters that `api/feed.proto` allows.

**How it showed.** No stream is refused, and the node holds 1 MB for each, where all streams together should hold 256 MB.

**Cause, mostly from reading.** `Server.read` in `internal/server/feedserver/read.go` keeps the request and a sorted copy of each list for as long as the stream lasts. `followerQuota` counts a stream by its shards alone.

**What would be right.** A stream's filters count towards a quota, and one that does not fit gets `UNAVAILABLE`.

**Test.** `experiments/finds`: `TestFinds/filters-escape-the-streams-limit`, which is expected to fail.
