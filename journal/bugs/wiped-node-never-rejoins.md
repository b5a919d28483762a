# A wiped node never joined once its first peers had been replaced

**Found** by a model that tested the operator's tools on 94be405.

**How it showed.** Nodes 2 and 3 were replaced at new addresses. Node 1 then started on a new disk, and waited for ever, while `status` said that it would catch up by itself.

**Cause.** An empty node asked only the addresses in its credential, and did not listen until one had answered.

**Fix.** It listens meanwhile, and a peer that dials it sends its topology. Rewriting the credential's addresses would not have done: that file is often read-only, and is often lost with the disk.

**It stayed open, as `wiped-node-knows-no-port`.** The node must know its port, from `--listen` or because all of its credential's addresses have the same. A credential does not say which of them is its holder's, so two nodes that need different ports can have the same files,
and to take all the ports would keep other nodes on that machine from starting. `TestAnEmptyNodeJoinsThoughItKnowsNoPeerNorItsOwnPort` shows it.
Taking them all was tried, and that node then joined. But when it started first of three real processes on one machine, the other two exited with "address already in use", so the cluster stayed down.
A credential that named its holder's address would mend it once every node's had been renewed. That is a change of format, and was not built.

An agent or consumer that restarts knows only its credential's addresses. That breaks no promise, since the manual says to renew the credentials before the last of those goes.

**Test.** `TestAnEmptyNodeJoinsThoughItsCredentialNamesNoPeer`.

**Ending.** A node's credential now has a line with its own address, which the release before ignores. Every command that gives a node its place writes it, and so does a renewal. A node whose credential lacks it, and names several ports, says what to do in its log.
The test now keeps the credential that `cluster init` wrote, and only changes its servers. It used to issue one with no topology, which cannot know the address.
