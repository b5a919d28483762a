# A leftover device displaced a live meter in silence

**Who found it.** A tester, which was a model, found it while it tested `sync` and meter lists, against mocks of the network servers, on 94be405.

**How it showed.** The Things Stack had two devices with one EUI. The one that sorted last became current, and `sync --once` exited with 0.

**The cause.** `sync` never compared EUIs, and took a superseded session for no fault.

**The fix.** Two devices of one batch with one EUI are both left out and named. A batch is about a second of a round, so namesakes that lie further apart are still both put; the next round then gives one the new outcome `superseded`, which is a fault. The live session goes on delivering meanwhile, since [a session in use does not end](L8-export-displaces-session.md). The cluster now names superseded meters, so the search for an example is gone.

**The test.** `metersync.TestTwoDevicesWithOneEUIAreAFault`. `TestWhatCannotBeStoredIsNamed` looks for the new outcome in place of the old warning.
