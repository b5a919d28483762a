#!/bin/sh
# usage: [MODE=returns|import|PATH] [OLD=PROGRAM OLD_NODES=123] run.sh BINARY SOURCE. Exits 1 if a promise is broken, 0 if not, and 2 if it could not run.
# MODE may be the path of any script that uses leads/lib. The nodes in OLD_NODES run the program OLD.
here=$(cd "$(dirname "$0")" && pwd)
command -v python3 >/dev/null && command -v go >/dev/null || { echo "COULD NOT RUN: needs python3 and go"; exit 2; }
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../leads/lib" exec python3 "$here/mixed.py" "$@"
