# Beside a full disk, an absent node kept its vote

**Who found it.** A tester, which was a model, found it on real processes of f0d17bd7, while it tested replication.

**How it showed.** One node had 2.5% of its disk left and had fallen behind, and another was lost. The lost one still had its vote after six times `--keep-vote`, so a reboot of the third made the shards wait for it. `status` also said that all shards took reports, while none of 2,000 was acknowledged. 94be405 passes.

**The cause.** [A fix of full disks](H3-full-disk-catches-up.md) had a nearly full follower skip its backlog, and keep that gap for as long as its disk was full. A voter is demoted only if the others are current, and `status` looked for a full disk only among the replicas that were ready. A replica with a gap is neither.

**The fix.** That fix was undone in 0576cea5, which opened H3 again.

**The test.** `TestAFullDiskCatchesUpIfItsBacklogFits`, in the simulation, requires the demotion.
