# `tail` reads its output back

**The problem.** `tail --cursors` saves its place once a second, after the lines. A run that was killed, or whose disk was too full for the last save, left the next run to print up to a second of lines again, with no label.
`TestTailRepeatsNoLineAfterSIGKILL` showed the first. The second leaves the same files: lines beyond the saved cursors.

| option | result |
|---|---|
| Save after each batch. | It costs a sync for each, and still repeats one batch. |
| Set room aside for the last save. | This was in place. It does nothing after a kill, or on a file system that copies on write. It is now deleted. |
| Move the cursors past the lines that the file has. | Rejected on paper. A power cut can keep later lines and lose earlier ones, and another program's line in the same file would move a cursor past unprinted readings. Both turn a repeat into a loss. |
| Read again from the saved cursors, and leave out the records that the file has. | Chosen. A record is left out only if a whole line with its shard, offset and time is there. |
| Refuse `--cursors` on a pipe. | It would break every `tail --cursors FILE \| program`, though most are never killed. |
| Refuse only the run after one that was killed on a pipe. | Chosen. No repeat is silent, and `--allow-repeats` gives the old behaviour. |

The cursors file lists trails: a file's path, inode and length. A run saves its own before it prints, moves it after each batch, and takes it out in its last save.
An earlier run's trail stays until the cursors have passed all of its lines, so a second kill repeats nothing either. The inode finds a file that was rotated within its folder.

**What it cannot see.** A file that was emptied, and has grown past the saved length again, looks like one that was never cut. That includes `>` after a kill in a run's first second, when the length is 0. The emptied file then gets those lines once.

No full file system that copies on write was run. The tests leave out the last save instead.
