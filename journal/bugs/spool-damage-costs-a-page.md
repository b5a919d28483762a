# A damaged byte in a spool cost the rest of its page

**What happened.** [The compact format](../a-days-spool.md) told each record's numbers by how they differed from the record before. One damaged byte among them cost up to 60 reports, where release 0.5 lost one.
There were 0.8 bytes a report to spare under the goal of 75.

| option | why not |
|---|---|
| Keep the chain, and try all 255 values of each byte until the rest of the page reads | It mends one byte, but two in a record, or a lost sector, still cost the page. Not built |
| Parity at the end of each page | The last page of a killed agent has none. Not built |
| Records that depend only on an anchor, which each chunk of 32 KiB holds five times | Chosen |

An id and a time cost about 17 bits more when told against the anchor. That was won back by one bit for all the numbers that seldom change, by plain bits where a range is known, and by padding chunks instead of pages.
The bits that padded the numbers to a byte now lengthen the check, to 19.5 bits on average.

| bytes a report at 170 a second, before and after | no GPS | GPS | and fine timestamps |
|---|---|---|---|
| `plain`, afterwards with the received CRC | 66.1, 69.1 | 66.9, 69.8 | 70.6, 73.6 |
| `lean` | 68.3, 69.0 | 68.5, 69.7 | 73.1, 73.4 |
| `full` | 69.4, 70.3 | 69.7, 71.2 | 74.2, 74.8 |

The simulated gateway's counter does not drift against GPS. By arithmetic, a real one's would add up to a byte.

**The check is short,** so the search for the next record now and then takes junk for one. Every wrong value of every byte of 12 records was tried, with each rule for that search:

| rule | trials | gave a false record | lost a second record |
|---|---|---|---|
| Take the first that passes | | The test of three records failed | |
| Drop any record that overlaps two sound ones, if none follows it | 533,460 | 4 | 3 |
| Keep all, and search from within the last record | 773,415 | 204 | 1 |
| Drop such a record only if the search found it (chosen) | 773,415 | 2 | 1 |

A false record is a damaged copy like any other, whose frame must still pass its tag. Release 0.5 had a check of 32 bits, for which there is no room.
If damage wipes out every anchor that a short file has, the records behind it are lost too. That takes a burst over the file's first 125 bytes and each later anchor, which lie at 512, 4,096 and 16,384.

`TestDamageCostsOnlyTheRecordsThatItTouches` is as strict as in 0.5 again, and tries nine flips of each byte where that tried one.
