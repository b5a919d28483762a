#!/bin/sh
# Usage: run.sh SCENARIO BINARY SOURCE
# Builds the rig against SOURCE's public packages, and plays one scenario on BINARY's processes.
# CONTROL=1 leaves the trigger out. KEEP=1 keeps the temporary folder.
[ $# -eq 3 ] || { echo "usage: run.sh BINARY SOURCE"; exit 2; }
PATH=$PATH:/usr/sbin:/sbin
here=$(cd "$(dirname "$0")" && pwd)
source=$(cd "$3" && pwd) || exit 2
binary=$(cd "$(dirname "$2")" && pwd)/$(basename "$2")
work=$(mktemp -d) || exit 2
trap '[ -n "${KEEP:-}" ] || rm -rf "$work"' EXIT
printf 'go 1.26.0\nuse "%s"\nuse "%s"\n' "$here" "$source" >"$work/go.work"
(cd "$here" && GOFLAGS=-buildvcs=false GOWORK=$work/go.work go build -o "$work/rig" .) || { echo "COULD NOT RUN: the rig does not build"; exit 2; }
# The rig may set firewall rules and mount small disks, so it gets namespaces of its own.
SOURCE=$source unshare --net --mount sh -ec 'ip link set lo up; mount -t tmpfs marks /dev/shm; exec "$@"' sh "$work/rig" "$1" "$binary" "$work"
