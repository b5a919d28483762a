#!/usr/bin/env bash
# Plays 27 million meters of every profile for 30 minutes while nodes fail, and prints a summary. It fails unless the audit
# is clean and memory stays level. See journal/runs/thirty-minutes-with-faults.md, and --help for the flags.
# It needs nft, 16 cores, about 35 minutes, 35 GB of disk under $TMPDIR, and 55 GB of memory, of which the audit's file takes 18.
set -euo pipefail
cd "$(dirname "$0")/../.."

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# The simulator plays one profile, so the load is built from a patched copy. The nodes run the unchanged program.
go build -trimpath -o "$work/reweave" ./cmd/reweave
mkdir "$work/tree"
git ls-files -z | tar -c --null -T - | tar -x -C "$work/tree"
patch -s -p1 -d "$work/tree" <experiments/soak/mixed-fleet.patch
go -C "$work/tree" build -trimpath -o "$work/soak" ./experiments/soak

echo "commit   $(git describe --always --dirty)"
unshare -rn sh -c 'ip link set lo up && exec "$@"' sh "$work/soak" "$work/reweave" "$work/cluster" --seed "$RANDOM" "$@"
