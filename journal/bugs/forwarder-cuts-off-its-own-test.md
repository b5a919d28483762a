# A look at the broker cut off the MQTT forwarder's own connection

**Found** by a tester, which was a model, on db888d70.

**How it showed.** The broker took the user's name for the client id. A standby's first login cut off the active forwarder, whose own looks then ended each of its tests of the broker.

**Cause.** A look did without a login only while the forwarder was connected to a broker that it knew to be limited.

**Fix.** A look and the forwarder's own logins take turns. While the forwarder has a session, a look only connects, unless the broker has shown that it allows several. The forwarder tells the standbys, which then only connect too.

**Cost.** On such a broker, and for a share of one shard, a standby's wrong password shows only when it is needed.

**Tests.** `TestALookMakesNoLoginBesideTheForwardersOnlySession` and `TestAStandbyMakesNoLoginThatCouldEndTheActiveForwarders`.
