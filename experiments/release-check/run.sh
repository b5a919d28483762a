#!/usr/bin/env bash
# Builds a checkout, and checks it against its promises on real processes. README.md says how.
#
#     [SEED=N] [AT_ONCE=3] [PROGRAM=FILE] [QUICK=true] experiments/release-check/run.sh [SCENARIO...]
set -euo pipefail
cd "$(dirname "$0")/../.."
work=$(mktemp -d)
chmod 755 "$work" # PostgreSQL runs as another user.
go build -o "$work/" ./cmd/reweave ./experiments/release-check
[ $# -gt 0 ] || set -- restore-five restore backlogs standbys five single

# Each scenario has its own network, marks and processes, which all end with it.
play() {
	local code=0
	timeout -s KILL 600 unshare --net --mount --pid --kill-child --mount-proc sh -ec '
		mount -t tmpfs marks /dev/shm
		mount -t tmpfs names /run
		exec "$@"' sh "$work/release-check" -program "${PROGRAM:-$work/reweave}" -dir "$work/$1" -seed "$seed" -quick="${QUICK:-false}" "$1" >"$work/$1.txt" 2>&1 || code=$?
	sed "s/^/$1: /" "$work/$1.txt"
	[ $code = 0 ] && rm -rf "${work:?}/$1"
}
seed=${SEED:-$SRANDOM}
export -f play
export work seed
if printf '%s\n' "$@" | xargs -P "${AT_ONCE:-3}" -n 1 bash -c 'play "$1"' play; then
	rm -rf "$work"
	echo "PASS: $*, with seed $seed, in $SECONDS s"
else
	echo "FAIL with seed $seed. The logs and records are in $work"
	exit 1
fi
