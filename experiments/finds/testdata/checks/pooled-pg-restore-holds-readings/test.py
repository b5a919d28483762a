"""The owner restores another table through PgBouncer in transaction mode. pg_restore ends, and then the forwarder is started again.
In the control pg_restore goes straight to the database."""
from more import *


def test(rig):
    bouncer = need(shutil.which("pgbouncer", path=os.environ["PATH"] + ":/usr/sbin"), "pgbouncer is not installed")
    rig.cluster(meters=20)
    db, port = Postgres(rig), rig.port()
    forwarder = rig.forwarding("forward", "postgres", db.url)
    rig.send()
    need(until(lambda: db.count() == 20, 30), "the first readings were not stored")
    users = rig.write("users", '"rw" ""\n')
    rig.spawn("bouncer", bouncer, rig.write("bouncer.ini", "[databases]\n*=host=127.0.0.1 port=%d\n[pgbouncer]\nlisten_addr=127.0.0.1\nlisten_port=%d\n"
              "unix_socket_dir=\nauth_type=trust\nauth_file=%s\npool_mode=transaction\n" % (db.port, port, users)), **db.user)
    need(until(lambda: listens(port), 20), "PgBouncer did not start")
    db.query("CREATE TABLE other (n int)")
    shell(db.bin + "/pg_dump", "-Fc", "-t", "other", "-f", rig.path("dump"), db.url)
    shell(db.bin + "/pg_restore", "--clean", "-d", db.url if CONTROL else db.url.replace(str(db.port), str(port)), rig.path("dump"))
    forwarder.terminate()
    forwarder.wait()
    rig.forwarding("forward", "postgres", db.url)
    rig.send()
    until(lambda: db.count() == 40, 30)
    rig.show("forward", 2)
    return db.count() < 40, "pg_restore has ended, and the table has %d of 40 readings" % db.count()


main(test)
