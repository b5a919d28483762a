# Changing a meter's profile

The registry held one profile for each meter, and a rule changed it for a whole type at once. Firmware reaches meters over weeks. A
meter registered as `lean` that sent `spread`, or the other way round, delivered 0 of 4 frames, and got no acknowledgement. The two
share a code, so only the tag can tell them apart, and the shard tried the other one only to name the reason.

## Options

| option | trouble |
|---|---|
| Go through a spell of `plain` | Two firmware updates, and no repair in between |
| A second profile in the registry, which the operator sets and clears | A new column in lists, rules, `sync` and the API. An update that runs ahead of the import, or a meter that rolls itself back after the column is cleared, still loses readings |
| Remember the last registered profile by itself | No new column, but the registry must still change first, in both directions |
| Try every profile on every frame | Four trials for each foreign frame and each candidate, where there was one |
| **Any profile, the one last heard first** | Six bits of a session's row, and ranks among the trials |

The last was chosen because it leaves the operator no order of steps to get wrong. A `plain` meter could already send `lean` or `strong`
at any time, so it also removes a special case.

## What it costs in trials

A session is listed for `verify` once for each way of reading the frame, with one of three ranks. Every trial is still counted where it
was, so the sum in `docs/risk.md` did not change. What needed care was not to spend it.

- Most failed trials are on unlikely candidates. They get only the profile last heard. So a meter's first frame in new
  firmware is repaired only if its candidate is likely. That is one frame in a meter's life, against twice the trials for a whole
  fleet during the weeks of a change.
- Foreign frames, and frames that wait for late keys, meet other meters at their address. A profile that is neither sent nor registered is
  tried only if the counter is near, which one such frame in eight is. Three more ways thus cost 3/8 of a trial, and not 3.
- The 4,096 far guesses go to the profile last heard alone. The free search in the background also covers the registered one.
- At first that search left out all other profiles. The cluster simulation then lost the frames of a meter that was updated during 28 unheard
  frames, and a backlog in the old profile. It now covers them for 64 wraps of the counter, after all the rest, which makes a foreign frame's search 5% longer.
  Taking them first doubled the time to find a stale counter. What
  it finds was not paid for, so like any lead it waits for a second frame.

The ranks are strict, and not mixed with the distance of the counter. The first trial of a clean frame is made before the
budget is asked, on the promise that a failure is made again and counted. If a lower rank could come first and succeed, that failure would go uncounted.

## Seeing who has moved

The row keeps the last profile other than `plain`, and how many `plain` readings have come since. One bit would not do. With 43% of a
real sensor's frames carrying FOpts, a `spread` meter would have shown as `plain` nearly half of the time. Seven in a row happen by
chance once in 370 at that share. Only a session's newest counter counts, so a backlog cannot move a meter back.

The same bits mend a fault that we had not looked for. A `plain` meter's long jumps are believed only if it is known to send `plain`,
and that went by the registry. Changing a type's rule ahead of its firmware would have turned that off.

## Before the upgrade is final

The last release would take the new bits for part of the usual header, and knows no `full` in a proof. So all of this begins at level 3.
Until then `full` is refused by name at import, and an intact `full` frame is kept as `wrong_profile`.

## The relay's port, and dwell times

Port 226 now takes the network key in both encoders. We checked that against ChirpStack's source, which decrypts ports 0 and 226 with
the network key, and not against the text of TS011.

For dwell limits the encoder takes a length, and not a region or a time. A stack already has the table of largest payloads for its region,
rate and dwell setting, and those tables are made from the 400 ms. One number therefore covers both limits, and needs no tables in the encoder.
