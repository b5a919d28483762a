# 270M meters on separate machines

## The question

Release 0.7 fell behind on 24 nodes of 4 cores once one was killed, and any slow machine set the pace of all. Work now follows each machine's pace, and a report costs less.
Do 24 nodes now carry 900,000 reports a second for five minutes, while one is killed and rebuilt and another is held to half of its cores? If not, where does their time go?

One machine cannot say. The nodes alone need 96 cores and 200 GB, and what grows with the cluster shows only with 96 shards, 18,000 stations and eight meters at each address.
[`benchmarks/machines.sh`](../benchmarks/README.md#separate-machines) runs it.

## What status calls cost

They took 5.2% of all CPU in 0.7's overload. The profile of that run shows that the callers were the nodes, which each judge the whole cluster once a minute, and not the load machines.
Three quarters of it went to sorting the credentials that were not connected, of which each run had left another 18,000. Every reader sorts them again, so the nodes no longer do.

The sort also held the roster's lock, which every status and every scrape needs. That is the likely reason why a busy node's metrics did not answer for 20 s. The script records the slowest scrape.
