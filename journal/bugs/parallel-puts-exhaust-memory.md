# A node worked on any number of `PutMeters` calls at once

**Found** by a model, as tester. Forty calls of 50,000 meters took a node to 3.7 GB, where the sizing gives 1.5 GB. A list of 27 million is 540 such calls.

**Cause.** Nothing counted the calls in hand.

**Fix.** Six large calls are worked on, and the others wait unparsed (`internal/server/largecalls.go`). gRPC reads a request before any handler sees it, and the one hook before that cannot wait. So that hook refuses the 129th call that may have meters, whatever its size.

**Tried.** An interceptor that let 12 or 24 calls in and refused the rest left the node at 2.3 GB either way, since all 40 had been parsed by then.

**Cost.** A loader that sends dozens of large calls at once to one node must repeat some: those past 128 get `UNAVAILABLE`, and one whose ticket runs out while it waits gets `ABORTED`, as 2 of the 40 did. The Go client sends six.

**Tests.** `TestLargeCallsTakeTurnsAndSmallOnesPassThem`, `TestOnlySoManyCallsWithMetersAreReadAtOnce`, and the script of this name.
