#!/usr/bin/env bash
# Has release 0.7 raise a directory's logs to level 6, and writes an archive of the results that this tree can go on from.
# With no arguments it makes internal/shard/testdata/raised.zip again.
#
#     experiments/shardlogs/raise.sh [DIRECTORY ARCHIVE]
set -euo pipefail
root=$(git rev-parse --show-toplevel) shard=internal/shard then=internal/core/shard
old=$(realpath "${1:-$root/$shard/testdata/older}") into=$(realpath "${2:-$root/$shard/testdata/raised.zip}")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
git -C "$root" archive 8c77367e | tar -x -C "$work"
sed "s,$shard,$then," "$root/$shard/replay_test.go" >"$work/$then/replay_test.go"
cp "$root/experiments/shardlogs/raise_test.go.txt" "$work/$then/raise_test.go"
go test -C "$work/$then" -timeout 60m -run '^TestRaise$' . -old "$old" -into "$into"
