# Who may vote after a growth, or after a thaw

## The problem

Testers, who were models, lost acknowledged readings in three ways within the guarantee. In each, the voters that met had no memory of what came later, and nothing made them ask one that had.
[The argument for two bad disks](two-bad-disks.md) leaves out changes of membership, and every argument took a process that says it is trusted at its word.

Each rule below only takes votes away, or puts a change of membership off. So every election that can now be won could be won before, the earlier arguments stand, and a group may mix these rules with the last release's. A rule binds only the nodes that have it.

## The fifth vote

Two of three voters are enough to commit a growth. The third may still have the membership of three, and with two bad disks it is then a unanimous election that knows nothing later.

**Rule.** A leader gives the fifth vote only when each of the five has stored the membership of four, or has no log at all.

**Argument.** Take a group of five with two bad disks, and a candidate with an earlier membership that has at least three of today's voters. A bad disk's vote is not trusted, so the candidate needs a trusted majority, or everyone.
Either way it needs a replica that is not bad, and that one holds the membership of four. So it refuses any log from before that. As a candidate it has applied the joint change before it, since a record that holds a change says that the last one was committed.
Every later membership has four voters or five. Three of those four have stored the step to five, so at most one is behind. With two bad disks that is three votes, of which one is trusted, and an election among four needs three trusted votes or all four.

A voter that is dead meanwhile gives its vote to the fifth node, and gets the fifth vote itself when it returns. The group outlives as many further failures as five voters with one dead would.

**Tried.** To hold only the command back would leave five voters that do not outlive two bad disks. To refuse the fourth vote too would keep the group at three for no gain.

## An empty disk beside one of two voters

A copy from a time of two voters needs only one more vote, and an empty disk gave it. Among three that is safe, since only one of the two is bad. After a growth both may be.

**Rule.** If a blank vote is one of only two, the candidate must be intact, or have been greeted by another member. No member that has greeted it may have a commit, a term or a membership that it lacks.

**Argument.** If both voters are bad, that third member is not. By the first rule it knows a later membership to be committed, which the copy lacks. A restored disk is not intact, since it fails its mark. A sound one of two voters lacks no commit and no term, so it is held up only until a third member answers.

**Failed.** The first version compared only the memberships that the two had applied. The simulation then elected the copy, beside a third member that had yet to replay its log.

**Tried.** To count no blank vote of two would stop a group of three for good, with all its nodes up, after a power cut that empties a disk.

**What no rule can do.** Suppose that both voters are put back to copies from that time, and the others are down. Their state is then exactly that of a group of three after a power cut while its third node is away, which [must serve](demotion.md).
Only state that no restore puts back could tell the two apart, and a power cut leaves none.

## A process that was outlived

A machine is suspended, its node runs elsewhere, and the machine resumes. The process is trusted, and has forgotten all that the later one promised.

**Rule.** A replica that has been admitted starts over if a roster names another life of its node, admitted in a later term than its own. It draws a new boot, is suspect, and gives up its mark and the replies that it holds.
Until it has a leader's roster or an entry of that term, it takes no commit index from a heartbeat, since the leader may be counting on what the other life stored.

**Argument.** To start over is a restart without a mark, which is safe at any time. The later life stored nothing until an election had admitted it, in which every other voter of three took part, or three of the other four.
So any majority with the old process in it has a voter whose roster names the later life, or one that has restarted without its roster and is not trusted.
If the old process is the candidate, that voter's answer reaches it before the vote is counted. If another is, the answers to its pre-vote give it the name, and its request for votes carries that to the old process.

**Tried.** To end the process would be as safe. But a candidate may name a life that has just ended, on a late message, and that must cost no more than an election.

**Limits.** A roster lists eight lives. After many restarts it may have dropped the later one, or merged it with others at a term that the old process has already reached.
A machine that is rolled back with its memory has the same life as before, so no roster can show it. Its state is that of a process that was only paused, which must go on.

## How it is checked

`growth_test.go` and `thaw_test.go` in `internal/replica/simulation` stage each story, and draw random ones. Under the old rules they ended in lost readings, two leaders of one term, or Raft's own panic.
