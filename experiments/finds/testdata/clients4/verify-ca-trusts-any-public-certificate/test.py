"""The URL says sslmode=verify-ca, and the forwarder's home has no root.crt. The server has a certificate for another name, from an authority
that the system trusts. SSL_CERT_FILE stands in for the system's list. In the control the home has the operator's own authority."""
from brief import *


def test(rig):
    rig.cluster(meters=100)
    db = secure_postgres(rig, *certificate(rig, "server", "stranger.example", "DNS:stranger.example"))
    os.makedirs(rig.path("home/.postgresql"))
    if CONTROL:
        openssl(rig, "req -x509 %s -days 2 -subj /CN=own -keyout own.key -out home/.postgresql/root.crt" % NEW_KEY)
    total, url = rig.send(), db.url + "?sslmode=verify-ca"
    env = {**rig.env, "HOME": rig.path("home"), "SSL_CERT_FILE": rig.path("ca.crt")}
    need(subprocess.run([db.bin + "/psql", "-Xw", url, "-c", "SELECT 1"], env=env, capture_output=True).returncode != 0, "psql takes that certificate")
    forwarder = rig.spawn("forwarder", rig.binary, "forward", "postgres", url, env=env)
    until(lambda: forwarder.poll() is not None or db.count() == total, 20)
    rig.show("forwarder")
    return db.count() > 0, "psql refuses the server, and the forwarder has given it %d of %d readings" % (db.count(), total)


main(test)
