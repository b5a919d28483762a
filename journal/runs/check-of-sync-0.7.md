# A check of three fixes to `sync`

The checker was a model. The commits are 53076d935, e21545e7c and 806b2bc34, and all three stay. The network server was a mock of The Things Stack.
`experiments/finds/testdata/synccheck/checker` has two new scripts, and runs any script of `leads/lib` with some nodes of release 0.6. Each case below ran once.

| script | nodes of 0.6, out of three | result |
|---|---|---|
| `returns`: 48 meters, of which 36 are erased or removed, return by a round, by joins after a split, and by saved joins | 0, 1, 2 and 3 | All returned and delivered. No session key was in a log, a state file or the saved file. |
| `import`: a round's saved answers come after an import of later sessions | 0 | The imported sessions ended as current, and each frame gave one reading. |
| The same, with corrected AppSKeys | 0 | The saved keys were refused as `mixed_keys`, the round cleared that, and every reading was right. |
| `import` | 3 | The saved sessions stay current, but nothing is lost. The program before the fixes lost 10 readings here. |
| `clients5/checker` with `MODE=sync`, for 90 s | 1 | 368 joins and 5,583 frames, each of which gave one reading. |
| `restart-forgets-a-rounds-sessions` | 3 | Passed. |
| `saved-joins-displace-a-session`, and `old-answer-undoes-an-erasure` in both cases | 0 | Passed. |
| `saved-joins-displace-a-session` and `old-answer-undoes-an-erasure` | 3 | Both old bugs show, since those nodes ignore the new fields. `docs/sync.md` now says so. |

The first fix caused [`round-crowds-out-saved-joins`](../bugs/round-crowds-out-saved-joins.md), which is mended, and made [`slow-cluster-grows-saved-joins`](../bugs/slow-cluster-grows-saved-joins.md) worse, which is listed.
With a fast link, rounds of 500 meters wrote no file.

## Only read

- Replicas should not differ. A `list` changes no state, followers skip it, and only the registry reads the two new fields of `Meter`. Their bytes were not compared.
- A healthy round gains one encoding of each answer in memory. No large fleet was timed.
- If a meter is erased before the cluster has had it, and then joins twice in an outage, it should now lose the first session, as a removed meter does.

ChirpStack, disabled devices and restores were not run, and the fixes' own unit tests were not run without the fixes.
