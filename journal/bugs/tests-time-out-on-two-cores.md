# The README's tests ran out of time on 2 cores

**Who found it.** A model ran them from a fresh clone of b3d746f3, on 2 cores of a busy machine.

**How it showed.** Go ended the simulation's package after its default of 10 minutes. No test had failed.

**The cause.** That package has a staged test for many fixes, and needs about 12 minutes of CPU. On 11b74a75 it had taken 571 of its 600 s.

**The fix.** The README's command, which CI also runs, allows a package 30 minutes. No test's own limit has changed.

**The test.** The README's command itself.
