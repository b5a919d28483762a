# A shared agent that started on a hung disk served no gateway

**Found by** a model that tested the agents on db888d70.

**How it showed.** While the spool's directory hung, none of 21 joins was relayed, and none of 80 readings delivered.

**Cause.** The agent looked for removed gateways' spools, and measured the disk, before it read its sockets. It also measured between two reads of its list.

**Fix.** One goroutine does both, and nothing waits for it.

**Cost.** None was found.

**Test.** `TestASharedAgentServesAndFollowsItsListWhileItsDiskHangs` in `internal/station`.
