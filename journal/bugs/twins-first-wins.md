# `sync` delivered one meter's frames as another's

**Who found it.** A tester, which was a model, found it while it tested `sync` and meter lists, against mocks of the network servers, on 94be405.

**How it showed.** Two devices had one address and network key. `sync` stored the first, and the second's frames came out under the first's EUI, as garbage marked `clean`.

**The cause.** Both `sync` and the shard kept the first of two twins, though nothing showed that it was the right one.

**The fix.** `sync` says that its sessions are in use. At level 4 a shard stores two such twins in the state that the first release's twins have: neither delivers, their frames are kept, and `status` names them. That holds across pages and restarts, which no memory of `sync`'s would. No timer ends such a conflict, since the survivor would then be given the other's kept frames. Below level 4, twins on one page are both left out, and a twin that is already stored stays in use. On a first round, the first twin delivers until the round has reached the second.

**The test.** `registry.TestTwinsThatAreBothInUseAreNeverStoredSingly` and `shard.TestATwinInUseStopsBothUntilOneIsRemoved`.
