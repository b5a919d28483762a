# Version 2 of the frame: a tag that proves the AppSKey

## The problem

A meter that was registered with a wrong AppSKey had every reading delivered as garbage, labelled `clean` ([U5](bugs/U5-wrong-app-key.md)). Among 27 million meters that is certain to happen, and `sync` could cause it with no mistake by the operator.
That bug's file proves that no fix exists. The proof holds for LoRaWAN's frame, but Reweave's own frames have 20 bits of tag beyond the MIC, which no network server sees.

## The tag

Version 2 XORs those 20 bits with the AppSKey's fingerprint. The first 32 bits are still the MIC, so the standard frame is rebuilt as before. Under the right keys a wrong frame still passes once in 2^52 trials.

A second CMAC under the AppSKey was considered and not built. It would cost the meter five more AES blocks instead of one, and would let one frame in a million through under every wrong key, where the fingerprint lets one key in a million through.

The first sketch had a hole. One key in a million has a fingerprint that begins with 20 zeros, and its frames would pass for version 1 under any AppSKey. That value is now sent as 1, and the vectors have such a key.

The node computes the fingerprint only once the MIC has matched, so a failed trial costs what it did.

## Which version a meter sends

| option | why, or why not |
|---|---|
| Register the version with the session's shared settings, and read only that one. | This was the plan. But firmware reaches a fleet over weeks, so each meter's frames would wait for an import, and an old list would silence new meters. |
| Accept either tag in one trial. | Nothing is stored, but every trial has twice the risk, which halves what repair may try. |
| Treat it as a profile is treated. | Chosen. A bit of the row says which version to try first. A put sets it until the meter is heard, and then the meter's frames do. The other version's ways are remote ones, each a trial that is paid for. That was [too little for a fleet](bugs/unlisted-version-stalls-a-fleet.md) whose list names no version. |

The bit lies beside the kind's number, which needs 12 of its 16, so a row is no larger. Below level 5 it is not stored. Both versions are read there too, since applying an entry checks no tag, but each frame of version 2 then costs failed trials first.

One run each of `sim score`, on a storm of 120,366 `full` readings with a quarter of the receptions noise:

| | recovered, of 39,050 | failed trials |
|---|---|---|
| Before | 38,618 | 51,859 |
| Version 1 | 38,618 | 52,354 |
| Version 2 | 38,618 | 52,286 |

## Two traps

- The memory of refuted trials named a trial without the AppSKey. At a busy address, a frame that had failed under the wrong key would not have been tried under the right one. This was found by reading.
- A leader checks a tag against the state that has been applied, and a put of another AppSKey may be ahead of it in the log. The frame was then decrypted with a key that it did not prove, which `TestAProofDoesNotOutlastItsAppSKey` showed.
  Checking every tag again as it is applied would cost each replica a CMAC for each reading. So a second bit marks the rows whose AppSKey has ever changed, and only their frames are checked again. Below level 5 that race remains.

## Naming the meter

A wrong AppSKey used to give readings that could be corrected for ever. Now it gives frames that expire in 72 hours, so the operator must hear of even one such meter.
A frame whose MIC matches and whose tag does not names its meter in a bounded table of the leader. The table finds out that a meter is mended when it is listed, by comparing the meter's sessions with what they were, so a delivery does nothing for it.

The first try looked only at frames as they arrived, and only near the stored counter. Tests showed two gaps: a meter that was imported with no counter, and frames that came before their wrong key.
The far search now reports a matching MIC too. It makes thousands of trials for a foreign frame, so 32 bits would match by chance, and there a meter is named only at its second frame.

## `sync`

`metersync.TestNoChangeOfKeysGarblesAFrameOfVersion2` runs four stories on real nodes in which nobody makes a mistake. Each gives garbage with version 1. With version 2 the meter is named, and its frames are delivered once their key is put.

Half of the simulation's sessions send version 2. With the fingerprint left out of the tag, the random runs failed at their 15th seed.

## What remains

- Frames of version 1, and `plain` ones, still give garbage. That includes the `plain` uplinks of a meter that otherwise sends version 2.
- In those four stories the frames expire unless somebody supplies the key, and `sync` never learns one that was taken up and left between two rounds. The meter is named only until its next reading.
- A suspended session delivers nothing, even if its frames prove the stored key.
- Whoever holds a station's credential and can also read the verdicts learns from `key_in_doubt` that a guess at a MIC was right, and then has 20 bits left to guess. `unconfirmed` has always told the same of a `plain` frame.
