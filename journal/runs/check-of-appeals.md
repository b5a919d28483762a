# A check of appeals, and of refused credentials

The tester was a model that wrote none of the code. It ran three real nodes with six shards.

## Appeals (521e0048)

6,000 `plain` meters were imported with wrong keys, sent a frame each, and were put right. No reading was wrong or repeated. Each frame that waited came with its meter's second.

| case | first frames delivered |
|---|---|
| One station, a shared agent, frames kept before the wrong list, two wrong lists, or a correction in parts | All |
| A kill, split or restore before the correction | All |
| The same between two of its puts | 4,000 of 6,000, and all with no fault. This is listed as `election-interrupts-a-correction` |
| A forger at a third of the addresses, beside 30 honest stations | 447 to 456 of 4,000 in three runs. All came before appeals, with no forger, and after the fix. The forger stayed shut out |
| One station that forges one frame in three | 1,293 of 4,000, and then 59 of 300 sound meters' |
| Level 4 beside nodes of ca0658d6, even if it is made final before the correction | None, since level 4 records no appeals. No node crashed |

**The forger.** Its frames had appeals, failed again under the right keys, and set the caution that all stations shared. A station that is shut out now has its own.
One for each gateway was tried first. Three wrong lists at a shared agent then took 614 of 640 trials, so its gateways share one. The choice of caution depends only on debts and appeals, and never on a match.
For the same reason, the manual was wrong to say that only further wrong keys charge a station past half of a bucket. That exception cannot go, since a frame on appeal must pay if it fails.

**The election.** The first attempts missed it, because the earlier puts had frames with appeals, which won the pardon before the fault. A new leader cannot take the addresses from the unconfirmed matches, since a free match would then deliver. They would have to be replicated.

**Erasure.** An appeal has no address, so no erasure finds it (`appeal-outlasts-erasure`). A quiet shard even kept it for good, since the surplus stops within a trial of a full bucket, and nothing is saved after that. That part is mended. Both were shown only in package tests.

**The accounting** was checked by reading. A pardon changes no level, so the cap stands. There are at most 1,024 appeals. Followers store the leader's bytes, and compute on them only in a split.
`verify/testdata/level5.risk` now freezes both kinds of record, and its test has the hash of a split's result.

## Refused credentials (7f894c08)

Real agents of this release and of 0.5, and a shared agent, each had their credentials revoked and replaced four times while they reported. Each gave its 920 readings exactly once, and none while it was revoked.
A running `tail` got nothing after its revocation, and said why. Of 1,268 calls after a node's first refusal, none was served or hung up on. The changed test in `givenup_test.go` is the same as at 92f5af62.

An agent's log gives the reason only after a minute, since the hang-up's `EOF` takes that minute's one warning. That was left as it is.
