# A restore left counters open that another history had delivered in other shards

**Who found it.** A tester, which was a model, found it on real processes of 001dc447, while it tested the operator's tools.

**How it showed.** Monday's backup was restored and delivered 300 readings. Then Tuesday's, from after a split, was restored with `--postgres`. A station's backlog put the 300 in the table again.

**The cause.** A shard looked only under its own number, and under those that the backup lacked. Rows under a sealed parent, or under a number that the other cluster had given to another range, closed nothing.

**The fix.** A shard that meets another's readings passes the stretch on to it. A sample outside its number's range is asked for by the first live shard of its family, so that there is always a later one to pass it to.
If both clusters split the same range twice in different orders, an owner may have been restored already. The command then refuses without `--accept-repeats`. The rows of splits after the backup may be read twice.

**The test.** `forward.TestARestoreClosesTheCountersOfAHistoryWithOtherSplits`, in which 84 of 100 counters were closed before.
