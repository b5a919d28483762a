# A directory stayed locked while a child process started

**Who found it.** A model found it on 1ae47d54, while it repeated the tests of the commands under load.

**How it showed.** A restore inside `TestMetersThatAreStoredDuringABackupCanBeRemovedAfterARestore` once failed, because its own new log was "in use by another process".

**The cause.** A restore locks the log, closes it, and locks it again. A lock lasts until every copy of its descriptor is closed, and a child that another test is starting has such a copy until it begins its program.

**The fix.** Closing a lock now unlocks it first. The local cluster's lock had the same mistake.

**The test.** `vfs.TestALockEndsThoughItsDescriptorHasACopy` fails with the same message without the fix.
