# After a failed sync, the next `tail --cursors` skipped lines that had never reached the disk

**Found** by a model, as a tester of the clients, on a thinly provisioned disk whose pool was full.

**How it showed.** The second run went on and exited with 0. Once the file's pages had left the cache, it lacked about 1,000 of 3,000 readings.

**Cause.** A run reads back the lines beyond its saved cursors. Linux keeps the pages of a failed write in its cache as clean, and reports the failure only once.

**Fix.** The run syncs the file, drops its cached pages, and then reads. The lost lines are printed again, and the file keeps a line of zeros in their place.
On the tester's ext4, which had no journal, that read failed. The run then refuses, and names `--allow-repeats`. The tester's script was adapted to heed that.

**What lost.** To write those bytes again would leave no such line, but needs the right to open the file for writing, which a service whose output systemd opens may lack.

**Test.** `ops/tail`: `TestLinesThatAFailedSyncHasLostArePrintedAgain`, with a stand-in for the cache.
