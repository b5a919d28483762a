# A check of 0.7's fixes to revocations, second passes and backups

A model that wrote none of these fixes read them, and tried them on real processes.

## What it found

- [`pass-held-for-ever`](../bugs/pass-held-for-ever.md) was a regression. It showed in two runs of two, and not without the restore, on 0.6, or after its mend.
- [`two-away-serve-revoked`](../bugs/two-away-serve-revoked.md) was a gap in a fix. A revoked admin made 12 changes of 12, and none with one node cut off, or after the mend.

## What held

- The 28 earlier testers' scripts that were run passed before those two mends. They cover these fixes, restores, accepted losses, and cut and slow links. Four scripts of revocations, links and erasures passed after the mends.
- Commands went through a new node beside two of 0.6, and through a lone survivor before and after `accept-loss`. An admin could revoke itself. A lone node answers its first call 1 s after its start.
- An outside checker ran five nodes at 2,000 reports a second through splits, a drain, kills and pauses, and three nodes at 1,000 with round trips of 200 ms. Nothing was lost, wrong, repeated or late.
  It still ended with a failure, since one or two of its random reports were refused as malformed. The first run ends in the same way on 0.6. By the code, their random radio details began with the reserved field.
- The existing tests that the fixes changed only follow new signatures, or gain a check.

## Leads from reading, which were not tried

- A pass that is held at its first page hands over none of that page's intact frames until the absent replica answers or is replaced. It also searches that page's damaged reports again in each round.
- Beside a peer that is heard but sends no beacon, and no other, every answer of a stream waits for 1 s.
- Just after a cut has healed, a call between nodes may succeed before the mesh hears that peer. A revoked viewer could then get one fresh answer.
- `credential revoke station` advises a check of the spelling for any name that has not connected itself, which may include a gateway behind a shared agent.
