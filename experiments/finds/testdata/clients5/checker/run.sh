#!/bin/sh
# usage: [MODE=replays|sync] run.sh BINARY SOURCE. Exits 1 if a promise is broken, 0 if not, and 2 if it could not run.
here=$(cd "$(dirname "$0")" && pwd)
command -v python3 >/dev/null && command -v go >/dev/null || { echo "COULD NOT RUN: needs python3 and go"; exit 2; }
libs="$here/../../connectors/lib:$here/../../targets/lib"
[ "$MODE" = sync ] && libs="$here/../../leads/lib"
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$libs" exec python3 "$here/${MODE:-replays}.py" "$@"
