#!/usr/bin/env bash
# Checks that this tree and an earlier commit make the same of a shard's logs, byte for byte: feeds,
# archives, images, checkpoints and table files. Each tree's whole test suite writes logs, at level 6.
# The earlier commit replays them all, and this tree must agree with it.
#
#     experiments/shardlogs/run.sh [COMMIT] [MEDLEYS]
set -euo pipefail
root=$(git rev-parse --show-toplevel) commit=${1:-8c77367e} medleys=${2:-200}
work=${WORK:-$(mktemp -d)} shard=internal/shard
declare -A shards=([earlier]=internal/core/shard [this]=$shard) # release 0.7 has it elsewhere
[ -n "${WORK:-}" ] || trap 'rm -rf "$work"' EXIT
mkdir -p "$work"/{earlier,this,logs-earlier,logs-this}
git -C "$root" archive "$commit" | tar -x -C "$work/earlier"
git -C "$root" ls-files -z --cached --others --exclude-standard | tar -c -C "$root" --null --ignore-failed-read -T - 2>/dev/null | tar -x -C "$work/this"
sed "s,$shard,${shards[earlier]}," "$root/$shard/replay_test.go" >"$work/earlier/${shards[earlier]}/replay_test.go"
# These tests hand a shard commands that a node sends only once the upgrade is final: version 3, conformant, and packed lists.
seventh='ToVersion3AndBack|ACorrectedConformantReading|OnlyATagThatHolds|WithoutTheRightFleetKey|CheckpointsOfAnImport'

for tree in earlier this; do
  cd "$work/$tree/${shards[$tree]}"
  rm main_test.go # record_test.go has its own TestMain
  cp "$root/experiments/shardlogs/record_test.go.txt" record_test.go
  sed -i 's/^func (r \*rig) start() \*rig {$/&\n\tnoteRig(r)/' rig_test.go
  # No shard passes level 6, and no limit is shrunk. Tests that need either then fail, which does no harm unless one panics.
  sed -i 's/levels\.Newest/levels.Sixth/; /SetLimits(/d' rig_test.go replicas_test.go
  go test -c -o "$work/$tree.test"
  LOGS=$work/logs-$tree "$work/$tree.test" -test.skip "LogsOfEarlier|RaisedToThe|Fuzz|SecondPassStillExpects|$seventh" -medleys "$medleys" >"$work/$tree.out" 2>&1 || true
done

for tree in earlier this; do
  "$work/earlier.test" -test.run LogsOfEarlier -logs "$work/logs-$tree" -write-hashes >/dev/null
  echo "$(find "$work/logs-$tree" -name '*.log' | wc -l) logs of the $tree tree's leaders, with $(cat "$work/logs-$tree"/*.hashes | wc -l) comparisons:"
  "$work/this.test" -test.run LogsOfEarlier -logs "$work/logs-$tree"
done
