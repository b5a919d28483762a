"""Two PostgreSQL forwarders run with --standby, each through a PgBouncer on its own machine. The active one's machine loses its link to the database.
In the control they use no PgBouncer. Each machine is a group id here, and nftables drops the packets."""
from more import *


def test(rig):
    rig.cluster(meters=500)
    db, program = Postgres(rig), need(shutil.which("pgbouncer", path=os.environ["PATH"] + ":/usr/sbin"), "pgbouncer is not installed")
    users = rig.write("users", '"rw" ""\n')
    for name, group, ready in ("a", 5001, "forwarding"), ("b", 5002, "standing by"):
        port = db.port if CONTROL else rig.port()
        if not CONTROL:
            conf = rig.write(name + ".ini", "[databases]\npostgres = host=127.0.0.1 port=%d\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = %d\nunix_socket_dir =\n"
                             "auth_type = trust\nauth_file = %s\npool_mode = transaction\n" % (db.port, port, users))
            rig.spawn("pool-" + name, program, conf, user="nobody", group=group)
            need(until(lambda: listens(port), 10), "PgBouncer did not start: " + rig.log("pool-" + name)[-200:])
        rig.spawn(name, rig.binary, "forward", "postgres", "postgres://rw@127.0.0.1:%d/postgres" % port, "--standby", "--credential", "consumer-ops.pem", group=group)
        need(until(lambda: ready in rig.log(name), 20), "a forwarder did not start: " + rig.log(name)[-300:])
    before = rig.send()
    need(until(lambda: db.count() == before, 10), "the first readings were not stored")
    cut(rig, "meta skgid 5001 tcp dport %d" % db.port)
    total, began = rig.send(), time.time()
    until(lambda: db.count() == total, int(os.environ.get("WAIT", 100)), 1)
    print(*[line for line in rig.run("status").stdout.splitlines() if "Forwarder" in line], sep="\n")
    rig.show("a", 2)
    stored = db.count() - before
    return stored < total - before, "after %d s the table has %d of %d new readings, and the standby took over %d times" % (time.time() - began, stored, total - before, rig.log("b").count("taking over"))


main(test, 400)
