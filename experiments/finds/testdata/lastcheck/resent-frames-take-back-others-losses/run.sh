#!/bin/sh
# usage: run.sh BINARY SOURCE. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
# CONTROL=1 leaves the trigger out.
here=$(cd "$(dirname "$0")" && pwd)
command -v python3 >/dev/null && command -v go >/dev/null || { echo "COULD NOT RUN: needs python3 and go"; exit 2; }
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../tools/lib" exec python3 "$here/test.py" "$@"
