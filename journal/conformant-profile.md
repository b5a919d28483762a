# A profile inside a conformant frame: a bound, and no more

No utility can buy a `full` meter, since its maker would have to change a certified stack. A profile that an application builds inside its payload would need no such change. **It has not been built.** This is what one could recover.

    go run ./experiments/conformant

The application adds a tag of its own, and the MIC counts as 32 more bits of it. The count is told the sender, the reading and which symbols are wrong. It succeeds if a lone copy has 45 bits of tag, and one more for each bit of the reading's surprise. These are 40,000 masks of the fitting half:

| design | `day`, no surprise | 8 bits | 16 bits | `storm`, 8 bits |
|---|---|---|---|---|
| `full`, version 3 | 94.1 | 91.8 | 87.9 | 97.8 |
| 8 bytes of tag in the payload's first 8 | 91.9 | 90.1 | 88.1 | 97.2 |
| 8 bytes of tag in the payload's first 12 | 90.9 | 88.7 | 86.2 | 97.2 |
| 8 bytes of tag in the payload's first 24 | 87.6 | 84.5 | 81.0 | 96.4 |
| 8 bytes of tag in the payload's first 48 | 80.7 | 76.6 | 71.4 | 94.6 |
| 7 bytes of tag in the payload's first 7 | 91.3 | 89.0 | 70.1 | 96.7 |
| 6 bytes of tag in the payload's first 6 | 90.0 | 73.3 | 63.2 | 92.6 |

Version 3 really recovers 89.9% of that half, so eight bytes at the payload's start might give 85 to 88%. They need no interleaving, which keeps the codec trivial. A 40-byte reading would take 63 bytes on the air in place of 55.

The count flatters such a design more than it does `full`, and these are open:

- It has no equations, or at most 12. So the reading's surprise must be paid in trials and not solved for, and random payloads gain nothing.
- A tag that is judged only where it seems undamaged needs its own proof under the cap, since each choice of those bits is a trial.
- An application often cannot read the stack's session keys or its counter, so the tag may need a key and a counter of its own.
- A longer frame is hit more often, which the masks do not show.
