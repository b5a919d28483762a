# Where a wrong LoRa symbol lands

**Problem.** The `symbols` model is fixed as "a burst starts at a uniform symbol and passes through
LoRa's deinterleaver". A solver that knows the interleaver needs the exact bit positions, and if the
simulator and the solver share a mistake, the score will not show it.

**Source.** The receiver of gr-lora_sdr (github.com/tapparelj/gr-lora_sdr: `deinterleaver_impl.cc`,
`hamming_dec_impl.cc`, `gray_mapping_impl.cc`):

- Bit j, from the top, of symbol i goes to bit i of codeword (i - j - 1) mod rows.
- The first four bits of a codeword are the nibble, lowest bit first. At 4/5 the fifth is never used
  to correct, so one wrong symbol in five changes nothing.
- Rows is SF, or SF-2 in the header block and in low-data-rate mode.
- The header block is coded at 4/8. Five of its nibbles are the radio's header, so the other SF-7
  belong to the frame, and the 4/5 blocks start at nibble SF-7, not 0.

Two tests hold the model to this: one interleaves the long way and checks that the model undoes it,
and one checks the symbol count against the time-on-air formula for every length and SF.

## The open choice: the header block

The fixed wording does not mention it.

| option | effect |
|---|---|
| Damage it like any block | One wrong symbol is corrected, and two or more usually fail the header's checksum. That gives a lost packet, not a damaged copy, so it cannot be a mask |
| **Leave it clean, and start the blocks after it** (`symbols`) | As on the air. At SF12 the first 2.5 bytes are never hit, which helps a little, since the address is there |
| Ignore it, and start at nibble 0 (`symbols-aligned`) | What another generator may well do from the same wording |

Both of the last two are kept. A solver that fitted only one would show it as a gap between their
rows in [fair-rivals.md](fair-rivals.md#full-results).

## Signal quality

On real links a damaged copy tends to have a lower SNR. Any link between the two in the simulator
would be our invention, and a solver could learn it. So there is none, and a test checks that. The
price is that nothing here can show what signal quality is worth in the field.

## The interleaver as modelled

The symbol models follow LoRa's interleaver. A block is five symbols and holds SF nibbles (SF-2 at
SF11 and SF12), low nibble first. Symbol k holds bit k of each nibble, and the fifth is parity. The
radio's header block comes first, and carries the frame's first SF-7 nibbles. It is never damaged:
its stronger code corrects one wrong symbol, and more usually lose the packet altogether.
