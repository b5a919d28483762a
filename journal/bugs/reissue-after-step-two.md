# A credential that was issued again in a rotation could not open its node's data

**Who found it.** A tester, which was a model, suspected it from reading the operator's tools among the fixes after 94be405.

**How it showed.** In a test, a node's credential that was issued after the second step lacked the storage key of a node that had yet to be renewed.

**The cause.** Storage keys are derived from the signing root's key, and the second step threw the old one away.

**The fix.** Until the third step, the authority's file keeps what HKDF extracts from the old key. That gives the old storage keys, and cannot sign. The third step waits until every node has its new key. 94be405 ignores the block, and a second step that it took has none.

**The test.** `pki.TestACredentialThatIsIssuedAgainOpensTheDataOfTheStepBefore`.

**Open, as `reissue-after-step-two`.** No later program can derive a key from a root that 94be405 has thrown away. The authority's file then has only that root's public half, and if that gave the storage keys, every holder of a credential could read the nodes' data. `pki.TestACredentialThatIsIssuedAgainOpensItsDataAfterTheLastReleasesSecondStep` is the expected failure.

**The end.** The key cannot be had, but the authority's file shows that it is missing. So `credential issue node` now refuses in that state, and says to renew the node's own file, or to give `--empty-disk`.
A review proposed to refuse the upgrade, but no node sees the authority, and the old release has the same fault. `TestANodesCredentialIsIssuedAgainOnlyIfItOpensItsData` replaces the test that demanded the key.
