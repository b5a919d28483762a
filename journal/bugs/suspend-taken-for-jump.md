# The agent took a gateway's suspend for a jump of its clock

**Who found it.** A tester, which was a model, suspected it from reading the agent among the fixes after 94be405.

**How it showed.** In a test, reports that waited through a suspend of an hour were dated an hour late.

**The cause.** Go's monotonic clock stands still during a suspend. The agent blamed the difference on the wall clock, and shifted its segments and the start of the boot by it. The Go client measured the waits of the reports that it held by the monotonic clock alone.

**The fix.** On Linux, `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC` is the time spent suspended. The agent and the client add that to the waits, and only the rest counts as a jump. It costs the agent three readings of a clock for each datagram. On macOS, the clocks are `CLOCK_MONOTONIC_RAW` and `CLOCK_UPTIME_RAW`. That follows its manual, and was compiled but not run. On Windows, Go's monotonic clock is the interrupt time, which counts a suspend. A suspend is not seen if it begins between a datagram's arrival and the agent's taking it in.

**The test.** `station.TestAReportWaitsOnWhileItsGatewayIsSuspended` and `client.TestABatchTellsOfAWaitDuringASuspend`. No real machine was suspended.
