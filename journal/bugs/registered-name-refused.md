# PostgreSQL refused a name that had been registered ahead

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** It said that the name had been in use.

**Cause.** That of [new-kafka-forwarder-refused](new-kafka-forwarder-refused.md).

**Fix.** The same. It holds for names that are registered at level 4.

**Test.** `TestANewStoreMayJoinAClusterThatIsInUse`.
