#!/usr/bin/env bash
# Usage: FLAGS='-loss 3 ...' LIVES='...' lives-with-loss.sh BINARY SOURCE
# Runs `lives` while the link between nodes 1 and 2 is cut, and then gives up nodes 2 and 3. So only node 2's shards lose the later steps.
. "$(dirname "$0")/lib.sh" "$@"
build lives
cluster 3 --shards 6
"$R" credential issue --out $T station 0080000000000001 0080000000000002 >/dev/null || cannot "credentials"
mkfifo $T/asked $T/done
($T/lives -hook "echo \$1 >$T/asked; cat $T/done" $FLAGS $T/c/admin.pem $T/station-008000000000000{1,2}.pem $LIVES; echo $? >$T/asked) & pid[lives]=$!
while read -r word <$T/asked; do
	case $word in
	cut) [ -n "${CONTROL:-}" ] || inside 1 nft 'add rule ip f in ip saddr 10.9.0.2 drop; add rule ip f out ip daddr 10.9.0.2 drop'; sleep 3 ;;
	lose)
		sleep 1; isolate 1; end 2; end 3; heal 1; sleep 2
		insist "$R" cluster accept-loss --yes
		insist "$R" credential admit --all
		rm -rf $T/c/node[23]/data; start 2; start 3; sleep 12 ;;
	open) insist "$R" cluster recovered --yes --force ;;
	*) eval "${AFTER:-}"; exit $word ;;
	esac
	echo >$T/done
done
