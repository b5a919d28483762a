# Shared by the finds' scripts. Source it with BINARY and SOURCE as $1 and $2. It runs the script again in namespaces of its own,
# and gives it $R (the binary), $T (a temporary directory), $T/traffic and a few functions. Each node has a network of its own.
[ $# -ge 2 ] || { echo "usage: $0 BINARY SOURCE"; exit 2; }
cannot() { echo "COULD NOT RUN: $*"; exit 2; }
if [ -z "${IN_NAMESPACES:-}" ]; then
	unshare --net --mount true || cannot "it needs root, for namespaces"
	IN_NAMESPACES=1 exec unshare --net --mount bash "$0" "$(realpath "$1")" "$(realpath "$2")"
fi
R=$1 SOURCE=$2 T=$(mktemp -d) LIB=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
declare -A pid
export REWEAVE_CREDENTIAL=$T/c/admin.pem
trap 'for p in $(jobs -p); do kill -9 $p; wait $p; done 2>/dev/null; rm -rf "$T"' EXIT
mount -t tmpfs marks /dev/shm && mount -t tmpfs names /run && ip link set lo up &&
	ip link add br0 up type bridge && ip addr add 10.9.0.254/24 dev br0 || cannot "no network of its own"
printf 'go 1.26.0\nuse "%s"\nuse "%s"\n' "$LIB/traffic" "$SOURCE" >$T/go.work
(cd "$LIB/traffic" && GOWORK=$T/go.work go build -buildvcs=false -o $T/traffic .) || cannot "the traffic program does not build"

inside() { local n=$1; shift; nsenter --net=/run/netns/n$n "$@"; }
start() { nsenter --net=/run/netns/n$1 "$R" serve --credential $T/c/node$1/credential.pem --data $T/c/node$1/data 2>>$T/node$1.log & pid[$1]=$!; }
end() { kill -${2:-9} ${pid[$1]}; wait ${pid[$1]} 2>/dev/null; unset "pid[$1]"; }
# insist COMMAND... repeats a command for up to about a minute.
insist() { local until=$((SECONDS + 60)); until "$@" >$T/last 2>&1; do [ $SECONDS -lt $until ] || cannot "$* said: $(tail -n 3 $T/last)"; sleep 0.3; done; }
ready() { insist "$R" status --nodes-only; }
# cluster NODES [FLAGS...]
cluster() {
	local n=$1 i; shift
	"$R" cluster init $T/c $(seq -f 10.9.0.%g:21000 $n) "$@" >/dev/null || cannot "cluster init"
	for i in $(seq $n); do
		ip netns add n$i && ip link add v$i type veth peer name e netns n$i && ip link set v$i master br0 up &&
			ip -n n$i addr add 10.9.0.$i/24 dev e && ip -n n$i link set e up && ip -n n$i link set lo up &&
			inside $i nft 'add table ip f; add chain ip f in { type filter hook input priority 0; }; add chain ip f out { type filter hook output priority 0; }' || cannot "node $i's network"
		start $i
	done
	ready
}
# isolate N cuts a node off from the other nodes, and heal N mends that.
isolate() { inside $1 nft 'add rule ip f in ip saddr 10.9.0.0/25 iifname e drop; add rule ip f out ip daddr 10.9.0.0/25 oifname e drop'; }
heal() { inside $1 nft 'flush chain ip f in; flush chain ip f out'; }
# build NAME builds another program of this folder, as $T/NAME.
build() {
	printf 'go 1.26.0\nuse "%s"\nuse "%s"\n' "$LIB/$1" "$SOURCE" >$T/go.work
	(cd "$LIB/$1" && GOWORK=$T/go.work go build -buildvcs=false -o $T/$1 .) || cannot "$1 does not build"
}
# apart NODES WAIT holds each packet between nodes for that time, such as 30ms.
apart() {
	local i d
	build delay
	$T/delay $2 >$T/delay.out & pid[delay]=$!
	insist grep -q open $T/delay.out
	echo 1 >/proc/sys/net/ipv4/ip_forward
	for d in all br0 far; do echo 0 >/proc/sys/net/ipv4/conf/$d/rp_filter; echo 0 >/proc/sys/net/ipv4/conf/$d/send_redirects; done
	ip link set far txqueuelen 10000 up && ip route add default dev far table 100 && ip rule add iif br0 to 10.9.0.0/25 table 100 || cannot "no way to delay packets"
	for i in $(seq $1); do ip -n n$i route add 10.9.0.0/25 via 10.9.0.254 || cannot "node $i's route"; done
}
