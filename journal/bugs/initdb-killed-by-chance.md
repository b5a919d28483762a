# A test's database was killed as it was made

**Who found it.** A run of the forwarders' integration tests, once.

**How it showed.** `initdb` ended with "caught signal".

**The cause.** It is set to die with the thread that started it. Go could give that thread to a goroutine which locks it for another process, and ends it with that one. This comes from reading, and was not staged.

**The fix.** The thread is held until the command has ended.

**The test.** None of its own.
