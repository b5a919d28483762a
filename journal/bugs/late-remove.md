# A removal that was held up undid a later registration

**Found** by a tester, which was a model, while it tested the Go client and the commands that read on 94be405.

**How it showed.** The first try of `Unregister` arrived 3 s late, after the name had been removed and registered again. The name then missed 3,000 readings.

**Cause.** Nothing dated the call.

**Fix.** Calls on names carry a ticket of the nodes' clocks, as calls on meters do. A shard's leader notes when it last admitted each name's registration and removal, and refuses a command whose ticket is older than what it would undo, or than its own term.
It notes its own time and not the ticket's, so one ticket serves a client until it is refused, and a confirmation costs no extra call. After a change of leader it costs two.

A number for each registration would have needed level 4, and a lookup before `Confirm`. Tickets work as soon as the nodes are upgraded. A caller that sends none is dated when the leader reads its command.

**Test.** `TestALateCallOnANameUndoesNothing` and `TestALateCallLeavesANewRegistrationAlone`.
