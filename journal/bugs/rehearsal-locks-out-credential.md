# A look at a rehearsal locked a credential out of the live cluster

**Found** by a model that tested the operator's tools on 94be405.

**How it showed.** After one `status --server REHEARSAL` with the usual admin credential, that credential refused all live nodes, and the next backup failed. Nothing named the remedy.

**Cause.** A restored cluster bars the lost one's nodes, and a client saved that word for good.

**Fix.** A client cannot tell a rehearsal from a real restore, but it knows where it was sent. If it was given servers, and a restored cluster there has no address of the credential's own,
its word holds for that process only. A real restore is reached at the credential's addresses, and its word is saved as before. A flag for rehearsals was not added: it would protect only those who remember it.

**No promise is broken by what remains.** A rehearsal at the live nodes' own names, on a network of its own, is still believed, since to its client it is a real restore in every way. The manual says so, and says to rehearse with the credential that the restore writes. The error names the file to delete.

**Test.** `TestTheNodesOfTwoRestoresRefuseEachOther`.
