#!/bin/sh
# usage: run.sh BINARY SOURCE. This is loss-before-restore-stops-unnamed-table with a scheduler that goes on running, and exits as that does.
SCHEDULED=1 exec "$(dirname "$0")/../loss-before-restore-stops-unnamed-table/run.sh" "$@"
