# Check of the tests that were changed as 0.7 began

A model that had not written them read the changes of tests in 933c5dd5 and 889f38fb. All are as strict as before, with the two remarks below.

| change | judgement |
|---|---|
| `levels.Previous` becomes `Lowest` or `Fourth`, in five tests | Each still uses the level that it used. |
| The tests of formats speak `reweave-peer/5` | That is the last release's protocol, as `/4` was. Every stored version is still read. |
| The simulation may start at level 5 | A tenth of the runs move there from the newest level. `startedAtFifth` gives them version 2 and no further excuse. |
| The full queue's test is on a fake clock | It has every assertion that it had. It no longer crosses a socket, which the station's other tests do. |
| Subscriptions and tickets get the default patience | No assertion was about that time. The planned stop keeps its 1 ms. |
| The closed UDP address | It is one that no socket has had, and the same refusal is required. |
| `answerTo` tries again | The same codes are required. |

- `answerTo` used to fail at the first `Unavailable` that did not name the credential. It now waits for another answer, so it would not notice a node that is wrongly unavailable for a moment. Its test is about who is refused.
- No test has a running node of 0.5 any more. This release does not connect to one, and by reading, `status` then shows a broken link and does not name the release.
