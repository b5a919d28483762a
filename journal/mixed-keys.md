# One key before the other

**Problem.** The Things Stack keeps an ABP device's two keys in two registries, with no session id to tie them. Changing one gave `sync` a pair that no meter has.
A tag proves only the network key, so 3 of 3 frames came out as garbage, labelled clean. ChirpStack stores both keys in one call, but its `Activate` takes any pair, so an operator can change them in turn there too.

## Who notices

| option | outcome |
|---|---|
| `sync` remembers a fingerprint of each pair | About 430 MB for 27M meters, in a file whose loss now costs only time. It knows nothing of meters that were imported by hand |
| `sync` calls `GetMeter` first | Two log commands for each meter, one meter a call |
| The cluster compares, when a put asks it to (chosen) | Two more commands for each batch, and no new state. The session's id shows whether the network key is the same, and a fingerprint does so for the AppSKey |

The first plan checked only sessions with no id. But ChirpStack does not say where a session's keys came from, and an ABP session may be given an id that never changes. A join changes both keys, so checking every current session costs nothing but time.
A fingerprint has 24 bits, so a change of both keys is taken for a change of one about once in 17 million, which is the safe side. A change of the AppSKey alone is missed as often.

## What waits

Refusing the pair is enough when the network key changes first: frames under it fail the stored tag, and are kept. When the AppSKey changes first, a frame passes under either AppSKey.

| option | outcome |
|---|---|
| Go on with the old pair | Right if the other key follows. Garbage if the one change was meant. This is what happens before level 3 |
| Remove the meter, and add it later | Uses only existing calls, and the frames are kept. But removal erases the old AppSKey, which the server no longer has either, so frames under the old pair could never be delivered |
| Suspend the session (chosen) | One bit in its row. It keeps its keys and verifies nothing, as a twin does. A put clears the bit, and so does being superseded, which shows that the new AppSKey was the next session's |

Confirming is an ordinary put without the check, so an import confirms too. `--confirm-keys` names devices and exits. As a flag of a running `sync`, it would have confirmed every later change of that device as well.

Left as it is: a meter that the cluster does not have, which includes a disabled one, has no earlier pair to compare with.

## Devices that the server treats specially

ChirpStack's list does not say which devices are disabled, so a round now asks for each device's own record, and makes two requests where it made one.
With that and the comparison, `Load/chirpstack` with 100,000 meters went from 7,600, 6,400 and 15,100 a second to 3,600, 4,500 and 8,800, in alternating runs on 16 busy cores. The two costs were not timed apart. The default pace is 1,000.

A device that may restart its counter is loaded, and named as unsupported. Leaving it out, like the other unsupported kinds, would have stopped `sync` from following the joins of every fleet that has `skip_fcnt_check` set and never needs it.
Starting a new session at a proven restart was not built. Under the same keys, a recorded old frame and a new one with that counter are both authentic, so telling them apart needs a memory of every frame.

## A rate limit

Each of 32 lookups used to sleep and retry by itself, so the round took every request that the limit allowed, and a join had to win three draws in a row. Now a refusal pauses the whole round, which goes on at 60% of the pace that it had reached.

The first version then sped up by 0.5% a second. One stray refusal, which an existing test has at its 50th request, left a round at a crawl for minutes, and that test failed. The pace now stays flat for a while and then climbs steeply,
and each new refusal makes the flat part four times longer, up to two minutes.

Three runs of each, with a mock of 3,000 devices that allows 50 requests a second, and 12 joins in each run:

| | slowest join | refused requests | requests served a second | "connected" in the log |
|---|---|---|---|---|
| Before | 7.3, 7.6 and 19.4 s | 932-1,116 | 50-51 | 451-504 |
| Now | 0.12, 0.15 and 0.16 s | 26-33 | 43-45 | 3 |

The Things Stack 3.32.1 also reports what is left of the allowance in every answer. That was not used, since a proxy's limit would not, and one mechanism covers both.
