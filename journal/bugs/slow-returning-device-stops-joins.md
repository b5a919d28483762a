# Slow devices still held up the joins of others in `sync`

**Shown** on real processes, with a stand-in for the server, by a tester, which was a model. The server took 20 s for a device whose meter had been removed, and another meter's join waited as long.
Tests then showed two cases that had only been read: 32 slow devices at once stopped all joins, and one stopped the round.

**Cause.** The second question about a removed meter was asked under the lock for storing. And a question kept one of the 32 places for as long as it took, which is 14 minutes for one that always times out.

**Fix.** The second question is asked like any other, and its answer goes through the [backlog](outage-loses-sessions-between-joins.md). A request that has taken 2 s gives up its place, and so does a device that fails twice while the server answers for others.
Its answer is stored when it comes. A round goes on without it, and waits for it only at its end, so that its counts are whole.

**Also considered.** A request could give up its place only once the server has answered for a witness. But the eight witnesses may be among the slow devices.

**Cost.** A server that is slow for all devices gets up to 16 new requests a second from joins, and as many from the round, until each has 1,024 waiting. Before, each stopped at 32. A slow device is not compared with the rest of its page, so a namesake shows as `superseded` instead of `bad`.

**Tests.** `TestASlowDeviceThatReturnsHoldsUpNoJoin`, `TestManySlowDevicesStopNeitherJoinsNorTheRound` and `TestARoundEndsOnlyWhenItsSlowDevicesAreStored`.
