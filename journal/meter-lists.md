# Reading meter lists

A list has up to 27M rows of secret keys, and has often been through a spreadsheet. A misread row
is worse than a refused one: a wrong EUI gives readings under the wrong name, for years.

## Check everything, then import

One pass would import half a file before finding its first error. Holding the parsed rows would
take about 1.5 GB, with every key in memory. So the file is read twice, and the first pass keeps 16
bytes a row, to find meters that appear twice. Calls overtake each other, so two different rows for
one meter would otherwise have no defined winner.

Checking 27M rows (2.95 GB), one run each, on a shared machine:

| rows kept in | time | peak memory |
|---|---|---|
| one slice, sorted at the end | 33 s | 2.06 GB |
| 1,024 slices, by hash | 23 s | 0.91 GB |

Growing one slice cost 20 s of system time. Parsing uses `encoding/csv` on one core: the whole
import took 86 s against a target of 180 s, so a parallel parser was not worth its code.

## What spreadsheets do to identifiers

`1.12233E+15` and a lost leading zero are easy to see. The hard case is an EUI of 16 decimal digits
in a column formatted as a number: it comes back rounded to 15 digits, and still looks valid. One
such EUI in ten truly ends in 0. At first it was believed if any other all-decimal EUI had kept its last digit or a
leading zero. That was wrong twice: a cell's format puts leading zeros back on a number, and lists are pasted together
from several sheets. It is now believed if the next EUI is there too, or if such EUIs are no more than chance gives, with
no exponent in the column. Chance was first taken over the whole list, so a fleet that counts vouched for any stray. Now only EUIs with no other within ten
count, for the list, for each maker and in a row. One or two rounded EUIs among many scattered ones still pass: nothing tells them apart, and refusing
them all would refuse a tenth of an honest list. A short address could be padded with zeros, but it might as well be a decimal one,
so it is refused.

## Servers' exports

JSON is read as a stream of tokens into the same cells as a CSV row, so each check is written once, and `sync` uses it too.
A device is named by its number, since a whole array may be one line. Names count only in known objects: The Things Stack has
a `dev_addr` in `ids` that is not the session's, an `adr` in its MAC settings, and attributes of any name.

Kerlink's `fcntUp` is the last counter (The Things Stack's migration tool reads it so), and ChirpStack's `fCntUp` the next.
The names differ only in case, which spreadsheets and people change, so the other columns tell the two apart.

A 1.1 row used to fail the file if its keys differed, and to pass if only one was listed. Neither is the list's fault, so
both are counted. A key of one repeated digit is left alone, except 0 and F: test devices really have such keys.

The limit on a row is in the reader under both parsers: a 1 GiB line now takes 0.06 s and 34 MB, where it took 24 s and 5.7 GB.
All this left 3M CSV rows at 3.4 and 3.5 s, against 2.9 and 3.4 s before, on a busy machine.

## Variants

127 variants of two sample files (separators, encodings, titles, number formats, damaged cells)
gave no silent misread and no crash. Two ordinary forms are refused with a message: lines that end
in a bare carriage return, and counters with an exponent, which may have lost digits. 306 more, of each server's export and of
rules, showed no silent misread either, nor did 295 of lists, rules, reception logs, payload files and datagrams.

Strict quoting was the first choice, but it refuses `="0012"`, which is how exporters protect
digits. Lax quoting lets an unclosed quote in a last column swallow the following rows in silence,
so a cell with a key on its second line is an error.

## What is accepted, and how fast

Other columns are ignored, and so are the case and punctuation of column names. The file may use
commas, semicolons, tabs or bars; UTF-8, or UTF-16 with a byte order mark; and titles above the
header, blank rows and CRLF. `NULL` and `\N` are empty cells. Digits may come with `0x`, `\x`, `'` or `="..."`, or in pairs between
colons, hyphens or spaces. `-` reads standard input, which is held in memory.

| in the file | result |
|---|---|
| A device with no address and no keys | Left out and counted: it has not joined |
| LoRaWAN 1.1, shown by its version or by network keys that differ; `supports_32_bit_f_cnt` false; a multicast group | Left out and counted: not supported |
| The same row twice | Imported once |
| One meter on two rows that differ, or two meters with one address and network key | Both are errors |
| `1.12233E+15`, or an address that lost its leading zeros | An error: a spreadsheet made it a number |
| An EUI of 16 decimal digits that ends in 0 | An error, since spreadsheets round to 15 digits, unless the file also has the next EUI, or has no more such EUIs than chance gives. Write `0x` before it |
| A key or EUI of all zeros or all Fs, or an encrypted key | An error |
| A counter such as `2.000` or `2,000` | An error: it could be 2 or 2000 |
| A column named just `fcnt` | An error: it could be the last counter or the next |
| A row or JSON device of over 1 MiB | The file is refused at once |

A list of 27M meters (2.95 GB) took 86 s to import, in one run into three local nodes with
`GOMAXPROCS=4` each, on a 32-core AMD EPYC virtual machine that other work kept at a load of 70 to 80.
There, at a load of about 25, `--dry-run` took 3.4 s and 0.2 GB for 3M rows, and 5.2 s for 1M JSON devices (650 MB).
