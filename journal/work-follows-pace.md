# Work follows each machine's pace

## The problem

A dead node cost the cluster nothing, and a slow one wrecked it. With one of three nodes at half its core and the load at 60% of capacity, recovery within 10 s fell from 98% to 79%, and receipts took 37 s at p99. The node kept all its leaders, and `status` said `healthy`.

`core/fitness` had one verdict for a slow disk and one for a slow network, with about fifteen constants between them. Both excused a node that was short of CPU, since "its work would only overload its peers". That is true when all are busy, and false when one is slow. Leaders were shared out by count.
