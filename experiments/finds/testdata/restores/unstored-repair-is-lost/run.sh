#!/bin/sh
# usage: run.sh BINARY SOURCE. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
# It is repair-across-the-backup, with a restore that reads only the table that lagged. CONTROL=1 leaves the trigger out.
TABLES=b exec "$(dirname "$0")/../repair-across-the-backup/run.sh" "$@"
