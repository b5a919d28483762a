# One set of counters, and a store that cannot lose a frame

## The problem

A frame that comes before its meter's keys is kept. If the import then gives a counter that is past it, the counter must stay open to that frame alone. The second level called that a session's arrears, and got it wrong in six ways.

| fault | how it was found | cause |
|---|---|---|
| A late import of 20,000 meters on 20,000 addresses lost 13% | A review | Arrears lapsed unless the leader asked for longer, and one path did not ask |
| A corrected EUI lost the frames | A review | The new session took over closed counters, and nothing else |
| A frame that met its meter's removal was lost | A review | It had been verified, so it was not kept |
| A corrected EUI closed an outage's counters | Reading the code, and the simulation | Taking over dropped all gaps |
| Of twelve runs of kept frames that lay far apart, one or two were delivered | The simulation | A meter whose counter had just been found was not searched again |
| 16 frames of an unlisted neighbour hid all others | The simulation | A far search took only the newest 16, once |

None showed in any total, because a kept frame was removed whether or not it gave a reading.

## The store

A frame now leaves only by expiry, or with a receipt that names it. Only `counters.Take` can make one, and only when the counter has a reading. So a mistake elsewhere leaves a frame waiting, and then counted as expired.

One case was in doubt: a frame whose tag holds, and whose counter is forgotten. No counter opens again, so it can never be delivered. A fifth total would have reported it at once, and freed its room. But that is a second way out of the store,
and the very way that the first two faults took. It waits. The price is that the leader proves it again at each retry of its address, and must not take that for progress, or it would retry for ever.

The plan was to give frames identities that outlast compaction. That proved needless. A step that names an offset which has since moved just makes its address due again.

## When counters close to kept frames

| option | outcome |
|---|---|
| Add the missing request to the leader | It mends the first fault, and works at the second level, so it is what runs until an upgrade is final. The next forgetful path loses frames again |
| Close them when no earlier frame waits anywhere in the shard | Needs no word from the leader. But other networks' frames always wait, so each meter of an import would have a record for 72 hours: 562,000 in each shard's checkpoint. Not built |
| The leader says that an address is empty | Wrong if one of its own deliveries fails on the way, as when the session ends |
| **The leader lists the frames that waited, and the shard sees whether they have gone** | Chosen. It costs 8 bytes of log for each frame. Silence loses nothing |

There is still a time limit, of 72 hours from the import, by when every frame that was waiting has had its time. Without it, an address that another network also uses would keep its record for good.

Closing promptly brought back the untrue `counter_too_old` for a further copy, since the record of what was delivered went too. So the last run of delivered counters is folded into the row. If there are holes, the record stays for its 72 hours.

## One set for an address and key

The plan was to move the set from the ended session to the new one. With three EUIs, or a restore, that needs a mark of which row has the true set, and the row has no bit left.
But counters only ever close. So each row's set is the true one as of some time, and the true one now is their intersection. A session that starts is joined with all the others, exactly, in any order. A tombstone is one more set.

The model is a map of delivered counters and two floors. It runs with the usual limits, where the set must agree with it, and with tiny ones, where it may only close sooner.

## Far searches

Each frame at an address now gets one whole search for each change of the sessions there, 16 at a time. The leader remembers which have had theirs, which is also what ends the rounds: without that, two of 400 random runs with tiny limits never came to rest.
The price is CPU for hopeless frames: three days of a neighbour's take 18 times the trials that they did. The work stays within the retries' rate, and stations take turns.

## A verdict for another reading

The search gave a copy the verdict of its group, though the leader had rightly doubted that it was of that reading. Doubting again in the leader would also refuse a copy from which the frame was itself rebuilt, if it had lost its tag.
Only the search knows which those are. So it parts the doubted copies from a group that is solved, and goes on with them, and no message between nodes had to change.

## A guess at a restart

A small counter, far behind a meter that was imported after its first frames, is taken for a restart. The simulation sent such a frame as part of a very late backlog. The guess flagged the session, and the flag then gave `counter_reset` to an exact repeat of a reading.
Not flagging on a guess would have hidden real restarts from the meter's status. So the flag stays, but without the first frames to go by, a delivered counter is `counter_used` unless its digest shows another frame.
