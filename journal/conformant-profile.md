# A profile inside a conformant frame

## The problem

No utility can buy a `full` meter, since its maker would have to change a certified stack. Unmodified meters on stock gateways recover 4% of a normal day's lost readings, since a collision takes the MIC, and 32 bits would be too few anyway.
The goal was 85% on `day`, for at most 8 more bytes that an application adds by itself.

Unless they say otherwise, figures are from `sim score` with the hourly water readings, on the fitting half of `day`, with 5,106 lost readings. Each pair met the same damage, so differences are good to about 0.1.

## The format

**Whose key?** An application often cannot read the session keys or the counter, and in a modem it never can.

| option | why not, or why |
|---|---|
| No key: linear checks, hidden by the stack's encryption | That encryption is an XOR. A station that has heard a frame can change the reading and its checks together, and garble the MIC. |
| No key: a random nonce and a hash, both hidden | A forger need only guess the nonce, so 52 bits of safety would take 13 bytes. |
| A key derived from the AppSKey | It needs no provisioning, but only some stacks show that key. |
| A secret linear map of the reading | The leader could solve for surprises. But lists of 65,536 readings gained only 0.3 points, and each restart of a counter would leak equations of the key. |
| **A key of its own, derived from one fleet key and the DevEUI** | Any application can do it. A session's row has no room for a key, and needs none. Only leaders check tags, so the fleet key is a node's setting, and is in no log or backup. |

The tag needs no counter of its own. The stack XORs it with a key stream that belongs to one session and counter, so anywhere else it decrypts to noise.
One gap remains: a meter that restarts its counter under the same keys shows a station the XOR of two tags. If it later sends one of those very readings again, that station can swap it for the other.

**Where?** `go run ./experiments/conformant` bounds a lone copy whose sender is known. *Told* is for a decoder that knows which symbols are wrong. These are for the quoting half of `day`:

| layout | told | not told | and 4 bits of surprise |
|---|---|---|---|
| **8 bytes of tag before the reading** | 90.5 | 88.8 | 87.8 |
| Spread over the payload's first 12 | 89.2 | 88.1 | 87.1 |
| Over its first 24 | 85.8 | 84.8 | 83.4 |

We had expected some spreading to pay, since the reading's bits then show which symbols are wrong. It saves 0.6 of those 1.7 points, and loses more to collisions. Seven bytes lose 1.1 points by the first bound, and 18 if a reading has 16 bits of surprise.

**Which payloads have a tag?** Replicas have no fleet key, and must all deliver the same bytes. Check bits would have told, but wrongly once in 4,096 times, and taken 12 of the 64. So at first the registration decided, by port and length, and a wrong length cut 8 bytes off a reading.
Now the leader checks the tag of every frame, clean ones too, and its proof in the log says whether that held. We also weighed storing the fleet key in each shard, so that replicas could check. That would put it in every log and backup.

A tag that fails may be no tag, or a wrong key. Delivering the payload whole is right for the first, and would add 8 bytes to all readings of a node that was started with a wrong key. Keeping the frame is right for the second, and would lose an old firmware's readings.
So the frame waits only if its length is that of a tagged one, and the node has no key or the meter's last tag held. A meter whose tags never held has its payloads delivered whole, as any network server would deliver them.

## The proof

Let a candidate's reading, port, type, session or counter differ from what the meter sent. Its tag, as it would be on the air, is then random to everyone without the keys. So is its MIC, up to what [`plain`'s tests](plain-refund.md) tell, for which every trial is already priced.

Let Q be any distribution over those 96 bits that is fixed before they are computed. The ratio R = Q(tag, MIC) × 2⁹⁶ then has a mean of 1, so by Markov's inequality it reaches 2⁵² ÷ *s* with a chance of at most *s* × 2⁻⁵².
A reading's stake *s* is fixed beforehand too, and is paid if it fails. So the choice of which bits to trust costs no further trial: its price is inside Q. A bad Q, or a lying station, loses readings and adds no risk.

Q is the chance of the damage that would turn those fields into a copy's, under a hidden Markov chain, given the damage that the candidate implies elsewhere. It is mixed over the copies, over two headers, and with a thirty-second for a field that is whole. Mixtures keep the mean.
One test sums R over every value of a tag of 7 bits and a MIC of 3, and gets 1 to nine places. Another tells a forger all but 10 bits: 15 of 12,000 wrong readings passed, where the formula allows 23. At higher stakes the bound is looser, since one wrong symbol costs about 8 bits at once.

## The decoder

`plain`'s path routes, groups and identifies the frames. `full`'s views locate the damage, with a code that has no equations. The bytes in doubt then give a list, likeliest first.
History sees the reading without its tag, through a key stream that skips 8 bytes, so a meter keeps its trace when its firmware changes.

| change | recovered, % |
|---|---|
| The first try, with the decoder's two-state chains for Q | 84.4 |
| The odds of a burst without a bit's own say were lost to rounding near certainty. With that mended, the model used even where a copy is nothing like it, and stakes by chance and not by its root | 86.0 |
| Always 1,024 readings, at 128 stakes | 86.8 |
| The same with 8,192 readings, and with 65,536 | 87.1 and 87.1, in 4 and 30 times the time |
| 4,096 readings, and stakes from a purse with a third of the income | 86.9 |
| A fitted chain of three states, which gains 0.2 by itself; low stakes first; 40% of the income | 87.2 |
| [Near look-ups](damaged-addresses.md) | 87.3 |

- Each doubling of the stakes gains about 0.22 points. We kept 60% of the searches' income, because a large fleet's clean frames live on the surplus.
- We tried to stake less on hopeless copies, judged by the bytes around the tag. Half of them look no worse than those that succeed, so that was dropped.
- Chains of four and six states gained under 0.05 more.
- Dearer surprises changed nothing but the time, which fell by 30%.

We looked at the quoting half before the last two changes, and it had 84.4. Nothing was fitted to it.

## The header

Only the MIC covers FCtrl and FOpts. The first design believed a header that looked usual, and a tester that often set ACK then got 14 frames among 32,184 that the meters had not sent. No decoder can mend that: a frame with ACK, whose flag and MIC a station has spoilt, is byte for byte a frame without ACK that has lost its MIC.

| way out | why not, or why |
|---|---|
| Recover only frames whose MIC is whole | It gives up every collision that reaches the frame's end, and recovers 42% of `day`. |
| Deliver the reading, and write out no standard frame | The network server would miss those readings, and would not acknowledge them. |
| **The tag covers FCtrl, if the application knows it** | Semtech's LoRaMac-node shows all that its `Send` makes FCtrl from, as we read in its source. A modem's application can tell from its downlinks for most uplinks. An application that is unsure says so, and gets the first row. |

So Reweave now computes a MIC only for a frame that the tag covers in full. Any other has its header and its MIC as a station heard them, which is all that a network server asks. A reading's stake is divided among what the application may have said: the usual flags, those that a copy shows, and "unknown".
A test lets a station show each of 16 flags for each of 32 headers, with any part of the MIC lost, and no frame comes out that was not sent.

An application that states wrong flags breaks the format, as an encoder of `full` with a wrong header would. Its clean frames are still delivered. Its damaged ones are given up if a copy's MIC holds for other flags, or its header is whole but for those.

## The result

| on the quoting half | recovered, % |
|---|---|
| `day`, with seeds 7101, 7102 and 7103 | 84.9, 86.2, 86.4 |
| `storm` | 96.1 |
| `town`, which is in neither mix | 88.9 |
| `bytes` | 92.7 |
| `day`, readings every 6 hours | 68.9 |
| `day`, FOpts in every uplink | 39.3 |
| `day`, random payloads | 10.6 |

[Later changes](the-last-point.md) added 0.2. The aim of 90 is above the bound. Of the misses, 11 points have under 40 bits of evidence, about 1 has a damaged address, and 2 have too much surprise for their evidence.
A lost reading takes about 0.35 ms of search, as a `plain` one does, and three times a `full` one's.

Three nodes, of which one was killed, took 12,000 readings in `storm` with noise, FOpts and retransmissions. They recovered 94.7%, with a clean audit.

## What is left

- A clean frame is still judged by its MIC alone, and so shares `plain`'s budget and waits. Its tag could end those.
- The list takes bytes to be independent. With no prediction it therefore cannot try the values of one wrong symbol, which is why random payloads gain so little.
- The received CRC is not used, except by `plain`'s search for meters with no model.
- `pilot` said 82.7% for this profile where the truth was 77.1. To fit a mask to a longer frame it put the clean bytes before any burst that they would have split, which moved most damage away from the tag. It now takes the nearer side, and says 79.4 to 79.9. On `day` it is 5 points high, as for `full`.

## A tester's find

`meters correct` gave a conformant reading with its tag, if the line that it was given had no profile, as those from the manual's SQL had not. It now checks the tag.

A second tester found three faults in the first check of clean frames' tags. Frames that had waited for a fleet key stayed until their meters sent again, so a new leader now reviews them. A meter that left the profile in the registry first got readings with their tags, so a tag is now looked for under any registration. And a meter whose new, untagged readings were 8 bytes longer stayed in doubt for good, so a registered length never waits.
