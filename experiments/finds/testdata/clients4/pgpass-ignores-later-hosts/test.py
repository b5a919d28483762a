"""The URL names two hosts, and the password file has a line for each. The database moves to the second, where the role has that line's password.
In the control both lines have the same password."""
from brief import *


def test(rig):
    rig.cluster(meters=100)
    db = Postgres(rig, "hba_file=" + rig.write("hba", "host all rw 127.0.0.1/32 trust\nhost all fw 127.0.0.1/32 scram-sha-256\n"))
    db.query("CREATE ROLE fw LOGIN PASSWORD 'first'; GRANT ALL ON SCHEMA public TO fw")
    ports, second = (db.port, rig.port()), "first" if CONTROL else "second"
    rig.env["PGPASSFILE"] = rig.write("pgpass", "127.0.0.1:%d:*:fw:first\n127.0.0.1:%d:*:fw:%s\n" % (*ports, second))
    os.chmod(rig.path("pgpass"), 0o600)
    url = "postgres://fw@127.0.0.1:%d,127.0.0.1:%d/postgres" % ports
    rig.forwarding("forwarder", "postgres", url)
    total = rig.send()
    need(until(lambda: db.count() == total, 20), "nothing is stored")
    db.stop()
    db.port, db.url = ports[1], "postgres://rw@127.0.0.1:%d/postgres" % ports[1]
    db.start(), db.query("ALTER ROLE fw PASSWORD '%s'" % second)
    need(subprocess.run([db.bin + "/psql", "-Xw", url, "-c", "SELECT 1"], env=rig.env, capture_output=True).returncode == 0, "psql cannot log in")
    total = rig.send()
    stored = until(lambda: db.count() == total, 25)
    rig.show("forwarder", 1)
    return not stored, "psql logs in after the failover, and the table has %d of %d readings" % (db.count(), total)


main(test)
