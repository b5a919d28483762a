# A check of the fixes of lists, settings, the spool, backups and answers

A model that wrote none of these fixes read them, and tried them on real processes beside release 0.6.

## Found

| What | State |
|---|---|
| A list whose title names an EUI above the column of EUIs [was refused](../bugs/rows-above-header-pass-for-title.md). | Mended |
| After a restore, a rotation [waited for the lost cluster's admin and scheduler](../bugs/namesake-hides-a-credential.md), and `status` was degraded. | Mended |
| `--confirm-keys` alone [keeps a mistyped AppSKey](../bugs/confirming-a-typo-keeps-it.md) for a disabled device's frames. | Open |
| One meter whose other formats share a changed flag [stopped a whole import](../bugs/shared-flag-stops-import.md) of 3,000, also with `--skip-bad-rows`. Its dry run had passed. The error names the meter and the remedy. | Mended |
| A cell of several lines with `\"` for a quote is now refused, where 0.6 takes it. | Left |

## What held

- The scripts of these fixes pass, as do those of earlier releases for the spool, `explain`, a restore and a rotation.
- Notes of several lines with quotes are taken in UTF-8, UTF-16 and Windows-1252, with commas, semicolons or tabs, and with LF or CRLF.
- A spool's directory was deleted, and then moved away in an outage. All that the agent heard from a second later on arrived, across its restart. It had counted 330 of the 447 lost reports when it stopped, 15 s later.
- A credential with an origin can be renewed by 0.6's command, and then works.

## The tests

Of 25 changes that each took out a part of a fix, the package's tests caught 22. The other three are in what connects the parts:
a round's call of `GiveWay` and `sync`'s setting of `app_s_key_replaced`, which only scripts cover, and the call of `disconnectSilent`, whose test is in `test/commands`.

The two changed tests of the forwarders assert what they did before, and passed twice on a busy machine.

## Not tried

The dashboard in a browser, merged second passes across a split, and a cluster with nodes of both releases.
