# After a change of leader, `status` did not name the meters whose frames waited for an answer

**Found by** a checker of f6d962e4, a model, on real processes. It was never released.

**How it showed.** Six meters had frames that waited for the time of their AppSKeys' change. Once the nodes had been restarted, and again after a split, `status` named none of them.

**Cause.** Only a leader's memory has the troubled meters. A suspended meter is named again by its next frame, but these meters' later frames are delivered. The waiting ones were next tried at their renewal, a day or more later.

**Fix.** A new leader whose shard has kept frames tries those at the addresses of undecided sessions.

**Cost.** Each such session then takes one step in the log after an election.

**Tests.** `TestANewLeaderNamesTheMetersWhoseFramesWaitForAnAnswer`, and `checks/frames-await-an-answer`.
