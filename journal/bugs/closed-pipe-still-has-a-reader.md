# A test's closed pipe still had a reader

**How it showed.** `TestTailSavesItsPlaceWhenItsTerminalOrPipeCloses` failed once in CI, under `-race` on saturated cores, with "ended without saving its place". A node had sent the second `tail` both readings (`0:1-3`), and its streams stayed open until the harness killed it after two minutes.

**Wrong guess.** `tail` might have lost the write's error, or hung on its way out. But a handler's error cancels its own stream at once, and that stream stayed open. So the write had succeeded.

**Cause.** The test closed the pipe's reading end, sent one reading, and assumed that printing it must fail. Parallel tests start processes, and each has a copy of every descriptor between its fork and its exec. While one waits for a core, the pipe still takes lines. No later reading came, so `tail` had no other write to fail. This is inferred for the CI run, whose log cannot show who held the pipe.

**Measured.** Beside four goroutines that started `/bin/true` in a loop, and 32 busy loops on four cores, 1,252 of 1,736 pipes took a write after their reader's `Close`, the latest after 21 ms. With a child made to hold the reading end for 4 s, the old test fails with the same message, and the new one passes.

**Fix.** The test writes to the pipe itself until it gets `EPIPE`, and only then sends the reading. It also checks `tail`'s exit status. The product is unchanged, since a line counts as printed once it is in the pipe.

**Planted bugs.** The new test fails within 4 s if SIGPIPE is not ignored, if SIGHUP is not caught, if the cursor passes a failed write, or if the place is not saved after one.

**Left as it is.** `TestAWrongNetworkServerAddressIsRefused` assumes the same of a closed UDP socket. There a fork would have to fall between opening and closing it, and its exec come after another command has started and sent its probe.
