# One bad spool file ended the agent

**Found by** a model that tested the clients and the station agent on 94be405.

**How it showed.** One file gave I/O errors, and the agent exited at its start. Not even joins reached the network server.

**Cause.** Any error in opening the spool ended the agent.

**Fix.** A file whose size cannot be read counts as a full one, and is tried like any other. If the directory cannot be opened, the agent runs as with a failed disk, fails its health check, and tries again each second.
It still exits if another agent holds the directory, or a later release wrote it.

**Tests.** `TestAnAgentWithNoSpoolRelaysAndReports`, `TestASpoolThatCannotBeOpenedIsTriedAgain` and `TestAnotherAgentsSpoolEndsTheOutbox` in `internal/station`. Only the tester's script makes a single `stat` fail.
