#!/usr/bin/env bash
# Runs the last release's own tests of its commands, Go client, agent, forwarders and sync against this tree's nodes.
# With `final` the clusters are made at this release's level, and with `unfinished` at the last one's.
# Some tests fail: each must be explained by the changelog, or by a node's file or wording that it looks at.
#
#     experiments/releases/their-tests.sh final|unfinished [COMMIT] [TEST FLAGS]
set -euo pipefail
root=$(git rev-parse --show-toplevel) state=$1 commit=${2:-8c77367e}
work=${WORK:-$(mktemp -d)}
[ -n "${WORK:-}" ] || trap 'rm -rf "$work"' EXIT
mkdir -p "$work/earlier"
git -C "$root" archive "$commit" | tar -x -C "$work/earlier"
go -C "$root" build -o "$work/reweave" ./cmd/reweave
cd "$work/earlier"

sed -i 's/c\.config\.Binary, "serve"/os.Getenv("NODE_PROGRAM"), "serve"/; s/^import (/& "os"/' internal/lab/localcluster/node.go
sed -i 's/ctx, config\.Binary, args/ctx, cmp.Or(os.Getenv("INIT_PROGRAM"), config.Binary), args/' internal/lab/localcluster/record.go
export NODE_PROGRAM=$work/reweave
[ "$state" = unfinished ] || export INIT_PROGRAM=$work/reweave
go test -tags integration -count 1 -timeout 60m "${@:3}" ./test/commands ./internal/edge/forward ./internal/ops/metersync ./internal/ops/pilot ./internal/lab/play
