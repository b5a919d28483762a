"""The database's certificate names its host in the Common Name alone, as the commands in PostgreSQL's manual ("Creating Certificates") make it.
The URL has sslmode=verify-full. In the control the certificate has a subjectAltName too."""
from more import *


def test(rig):
    rig.cluster(meters=100)
    db = secure_postgres(rig, *certificate(rig, "db", names="DNS:localhost" if CONTROL else ""))
    url = "postgres://rw@localhost:%d/postgres?sslmode=verify-full&sslrootcert=%s" % (db.port, rig.path("ca.crt"))
    psql = subprocess.run([db.bin + "/psql", "-XAt", url, "-c", "SELECT 1"], env=rig.env, capture_output=True, text=True)
    need(psql.returncode == 0, "psql refuses the certificate: " + psql.stderr)
    rig.send()
    forwarder = rig.forward("forward", "postgres", url)
    until(lambda: db.count() == 100 or forwarder.poll() is not None, 15)
    rig.show("forward", 3)
    return db.count() < 100, "psql takes the URL, and the forwarder stored %d of 100 readings" % db.count()


main(test)
