# In an outage, `consumers list` said that there were none

**Found** by a model, as a tester of the operator's tools.

**How it showed.** With two of three nodes down it printed an empty list and exited with 0, so a script that watched the consumers' lag saw nothing wrong.

**Cause.** Only leaders' lists count, and with no leader there was no error.

**Fix.** `ConsumerNames` fails unless some shard has a leader.

**Test.** `test/commands`: `TestAnOutageIsNotAnEmptyListOfConsumers`.
