"""The database shows a certificate that its authority has revoked. The list of revocations is in ~/.postgresql/root.crl beside root.crt, as PostgreSQL's
manual says, and PGSSLCRL names it too. The URL has sslmode=verify-full. In the control the certificate is one for another host instead."""
from more import *


def test(rig):
    rig.cluster(meters=100)
    cert, key = certificate(rig, "db", *(["elsewhere", "DNS:elsewhere"] if CONTROL else []))
    rig.write("index", "")
    rig.write("ca.conf", "[ca]\ndefault_ca=own\n[own]\ndatabase=index\ndefault_md=sha256\ndefault_crl_days=2\ncertificate=ca.crt\nprivate_key=ca.key\n")
    if not CONTROL:
        openssl(rig, "ca -config ca.conf -revoke db.crt")
    os.makedirs(rig.path("home/.postgresql"))
    openssl(rig, "ca -config ca.conf -gencrl -out home/.postgresql/root.crl")
    shutil.copy(rig.path("ca.crt"), rig.path("home/.postgresql/root.crt"))
    db = secure_postgres(rig, cert, key)
    env = {**rig.env, "HOME": rig.path("home"), "PGSSLROOTCERT": rig.path("home/.postgresql/root.crt"), "PGSSLCRL": rig.path("home/.postgresql/root.crl")}
    url = db.url + "?sslmode=verify-full"
    psql = subprocess.run([db.bin + "/psql", "-XAt", url, "-c", "SELECT 1"], env=env, capture_output=True, text=True)
    need(psql.returncode != 0, "psql takes the certificate")
    print("  " + psql.stderr.strip())
    rig.send()
    forwarder = rig.spawn("forward", rig.binary, "forward", "postgres", url, "--credential", "consumer-ops.pem", env=env)
    until(lambda: db.count() == 100 or forwarder.poll() is not None, 15)
    rig.show("forward", 2)
    return db.count() > 0, "psql refuses the server, and the forwarder gave it %d decrypted readings" % db.count()


main(test)
