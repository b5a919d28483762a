#!/bin/sh
# Starts the node of a StatefulSet's pod: reweave-0 is node 1. Arguments go to `reweave serve`.
set -eu
: "${CREDENTIALS:=/etc/reweave/nodes}" "${GENESIS:=/etc/reweave/genesis}" "${VOLUME:=/var/lib/reweave}"
node=node$((${HOSTNAME##*-} + 1))
data=$VOLUME/data

# Only the state that `cluster init` wrote starts a cluster. After its first day
# it is never used, so an empty volume then fetches its share from the others.
if [ ! -e "$data" ] && [ -e "$GENESIS/$node.tar.gz" ]; then
	rm -rf "$data.new"
	mkdir -m 700 "$data.new"
	tar -xzf "$GENESIS/$node.tar.gz" -C "$data.new" --no-same-owner
	if [ -n "$(find "$data.new/topology" -mmin -1440)" ]; then
		sync "$data.new" -f
		mv "$data.new" "$data"
	else
		echo "the first state is over a day old, so this node starts empty; delete the secret reweave-genesis" >&2
		rm -rf "$data.new"
	fi
fi
exec reweave serve --credential "$CREDENTIALS/$node.pem" --data "$data" "$@"
