#!/usr/bin/env bash
# Freezes logs of this tree's level in internal/shard/testdata/logs, with numbers from FIRST on. The tests of the
# shard and of the registry write thousands. Going from the smallest, it keeps each that reaches code which no frozen log does.
#
#     experiments/shardlogs/freeze.sh FIRST [MOST_KIB]
set -euo pipefail
export LC_ALL=C
root=$(git rev-parse --show-toplevel) number=$1 most=${2:-128}
work=${WORK:-$(mktemp -d)} shard=internal/shard
[ -n "${WORK:-}" ] || trap 'rm -rf "$work"' EXIT
frozen=$root/$shard/testdata/logs
mkdir -p "$work"/{tree,logs,each}
git -C "$root" ls-files -z --cached --others --exclude-standard | tar -c -C "$root" --null --ignore-failed-read -T - 2>/dev/null | tar -x -C "$work/tree"
cd "$work/tree/$shard"
go test -c -coverpkg ./...,../verify -o "$work/replay.test"

rm main_test.go # record_test.go has its own TestMain
cp "$root/experiments/shardlogs/applied.go.txt" applied.go
sed 's/entry\[0\] > 7/false/' "$root/experiments/shardlogs/record_test.go.txt" >record_test.go
sed -i 's/^func (r \*rig) start() \*rig {$/&\n\tif r.limits == (view.Limits{}) {\n\t\tnoteRig(r)\n\t}/' rig_test.go
sed -i 's/^type State struct {$/&\n\tlogNumber int64/' state.go
sed -i 's/^func (s \*State) Follow(data \[\]byte) error {$/&\n\ts.note(data)/' apply.go
LOGS=$work/logs go test -count 1 -timeout 60m -skip 'LogsOfEarlier|Fuzz|FortyMethods' .
APPLIED=$work/logs go test -count 1 -timeout 60m ../meters/registry

# reach replays a directory's logs, and lists the blocks of code that they ran.
reach() {
	"$work/replay.test" -test.run LogsOfEarlier -test.coverprofile "$2.profile" -logs "$1" "${@:3}" >/dev/null
	awk '$3 > 0 { print $1 }' "$2.profile" | sort -u >"$2"
	rm "$2.profile"
}
export work && export -f reach
reach "$frozen" "$work/reached"
cd "$work/logs"
find . -name '*.log' -size "-$((most + 1))k" -printf '%s %f\n' | sort -n | cut -d' ' -f2 | xargs sha256sum | awk '!seen[$1]++ { print $2 }' >"$work/order"
xargs -P "$(nproc)" -n 1 bash -ec 'dir=$work/each/$0; mkdir "$dir"; ln "$0" "$dir"; reach "$dir" "$dir/reached" -write-hashes' <"$work/order"

cd "$work/each"
mapfile -t lists < <(sed 's|$|/reached|' "$work/order")
for log in $(awk '!seen[$0]++ && NR > FNR { print FILENAME }' "$work/reached" "${lists[@]}" | uniq | cut -d/ -f1); do
	cp "$log/$log" "$frozen/$number.log"
	cp "$log/${log%.log}.hashes" "$frozen/$number.hashes"
	number=$((number + 1))
done
echo "Kept $((number - $1)) of $(wc -l <"$work/order") logs."
