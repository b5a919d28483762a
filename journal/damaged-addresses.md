# Damaged addresses that no fingerprint finds

## The problem

On `day`, about 1.2 points of `full`'s lost readings, and 0.9 to 1.4 of `conformant`'s, have proof enough and no known sender. We listed them. Nearly all met a weak interferer, which spoils a third of the symbols all along the frame, and so hits the address and both fingerprints.

## The options

These are points gained on the fitting half, with most clean lines dropped. Each pair met the same 5,106 lost readings.

| | `full`, version 3 | `conformant` | its cost |
|---|---|---|---|
| Every value of each symbol under a fingerprint, at a copy's first look-up | 0.2 | 0.3 | About 800 queries, or 25 µs |
| That, and every value of each symbol of the address | 0.4 | 0.4 | Three times the whole search's time for `full` |
| **The first, on a calm node, 500 times a second at most, and for `full` only in its Full search** | 0.2 | 0.1 to 0.2 | About 4 µs for each lost reading |

At first any address within 8 bits of the shown one was referred. For `full`, the strangers among those cost wholly rewritten readings 0.14 points and 30% more failed trials. Within 6 bits, and only in a fleet that sends version 3, that loss is gone and the gain stays.

We had expected the address's neighbours to find half, since half of such addresses have one wrong symbol. They found a sixth, and we have not traced why.
[A cheaper way to ask them](the-last-point.md) was built later.
A third fingerprint would cost every clean reading an entry in the index, and was not built.

## What bounds version 3

`go run ./experiments/conformant` counts the lone copies that have enough proof, if their senders are known. It allows 128 trials, and any CPU.

| version 3 | told which symbols are wrong | not told | and 4 bits of surprise | `sim score` | the goal |
|---|---|---|---|---|---|
| `day`, the fitting half | 94.1 | 93.5 | 92.2 | 90.2 | |
| `day`, the quoting half | 92.3 | 91.5 | 90.2 | 87.9 | 89 |
| `storm` | 97.7 | 97.3 | 97.0 | 96.8 | 97 |

Less the point whose senders stay unknown, the quoting half's bound is about 89.2. So the goal needs a decoder within 0.2 of perfect, in no more CPU, and five times the candidates [gained 0.2](frame-version-3.md#what-is-left). This is an estimate and no proof: 4 bits of surprise is what we take for typical, and a second copy can add a little.
