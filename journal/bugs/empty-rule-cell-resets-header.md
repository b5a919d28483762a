# An empty cell reset a known meter's header

**Who found it.** A tester, which was a model, found it while it tested `sync` and meter lists, against mocks of the network servers, on 94be405.

**How it showed.** A rule that gave a type its profile and interval also set port 1 and unconfirmed, and the meter's frames got `bad_tag`.

**The cause.** The header travelled as a whole with the profile, and the command filled in what nobody had given.

**The fix.** A `Meter` says which of the port, the two flags and the other formats nobody gave. The registry looks those up before it changes anything, so no shard has a new rule and the fix works before an upgrade is final. An import that leaves out a part of the header pays one more call to each home shard, and for known meters one to each session's shard.

**The test.** `meterlist.TestWhatNoCellRuleOrFlagGivesIsKept` and `registry.TestAHeaderKeepsThePartsThatNobodyGave`.
