# The agent died when the reader of its log ended

**Found by** a model that tested the agents on db888d70.

**How it showed.** With its standard error piped to a program that had ended, the agent died of SIGPIPE at its next line.

**Cause.** Go ends a program whose write to descriptor 1 or 2 meets a broken pipe. Nodes, forwarders and `sync` had the same fault.

**Fix.** Both programs log through a copy of that descriptor, where the write only fails. Ignoring the signal would have changed how every command ends under `| head`.

**Cost.** One descriptor.

**Test.** `TestAnAgentOutlivesTheReaderOfItsLog` in `test/commands`.
