"""The PostgreSQL forwarder has a backlog, its link to the cluster carries 1 Mbit/s, and each of its transactions takes over 5 s.
In the control the link is fast. It shapes the loopback device, so it needs a network namespace of its own."""
from more import *

GROUP = 1231  # which tells the forwarder's connections from the nodes'
SLOW = """CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_sleep(5.2); RETURN NULL; END$$;
CREATE TRIGGER slow AFTER INSERT ON reweave_readings FOR EACH STATEMENT EXECUTE FUNCTION slow()"""


def test(rig):
    need([name for _, name in socket.if_nameindex() if name.startswith(("eth", "en", "wl"))] == [], "this is no network namespace of its own")
    rig.cluster(meters=2000)
    db = Postgres(rig)
    first = rig.forwarding("forward", "postgres", db.url)
    first.terminate()
    first.wait()
    db.query(SLOW)
    rig.send(rounds=50, Rate=20000)
    for line in ("ip link set lo mtu 1500 gso_max_size 1500", "tc qdisc add dev lo root handle 1: htb default 0",
                 "tc class add dev lo parent 1: classid 1:1 htb rate " + ("1gbit" if CONTROL else "1mbit"), "tc qdisc add dev lo parent 1:1 bfifo limit 32k"):
        shell(*line.split())
    ports = ",".join(address.split(":")[1] for address in rig.addresses)
    rules = 'meta skgid %d tcp dport {%s} ct mark set 1; ct mark 1 tcp sport {%s} meta priority set "1:1";' % (GROUP, ports, ports)
    shell("nft", "-f", rig.write("rules", "table inet thin { chain out { type filter hook output priority 0; %s\n}\n}\n" % rules))
    rig.spawn("forward", rig.binary, "forward", "postgres", db.url, "--credential", "consumer-ops.pem", group=GROUP)
    began = time.time()
    moves = until(lambda: db.count() >= 30000, 120, 2)  # release 0.6 stores 35,000 in 96 s
    return not moves, "the table has %d readings after %d s" % (db.count(), time.time() - began)


main(test, 300)
