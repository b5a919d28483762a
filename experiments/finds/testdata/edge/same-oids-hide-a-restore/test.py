"""The table's owner has a trigger that copies each new row to a table for billing. The database is lost, and a dump is restored by pg_restore in a new instance,
while the forwarder runs. Then that is done once more. In the control the second instance has used up one more oid before its restore."""
from more import *

OWN_SETTINGS = """
CREATE TABLE billing (dev_eui text, fcnt bigint);
CREATE FUNCTION bill() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO public.billing VALUES (NEW.dev_eui, NEW.fcnt); RETURN NULL; END$$;
CREATE TABLE reweave_readings_2020 PARTITION OF reweave_readings FOR VALUES FROM ('2020-01-01') TO ('2021-01-01');
INSERT INTO reweave_readings (shard, feed_offset, time, dev_eui, dev_addr, session, fcnt, confirmed, recovered, payload, stations)
  SELECT 0, -n, '2020-06-01', left(md5(n::text), 16), '', right(md5(n::text), 16), n, false, false, '', '{}' FROM generate_series(1, 1500000) n;
CREATE INDEX ON reweave_readings (session, fcnt);
CREATE INDEX ON reweave_readings (dev_addr, session);
CREATE INDEX ON reweave_readings (type, dev_eui);
CREATE INDEX ON reweave_readings (time, dev_eui);
CREATE INDEX ON reweave_readings (profile, session);
CREATE TRIGGER bill AFTER INSERT ON reweave_readings FOR EACH ROW EXECUTE FUNCTION bill()"""


def test(rig):
    rig.cluster(meters=500)
    db = Postgres(rig)
    rig.forwarding("forward", "postgres", db.url)
    shell(db.bin + "/psql", "-Xq", db.url, "-c", OWN_SETTINGS)
    rig.send()
    need(until(lambda: db.count("billing") == 500, 45), "the first readings were not stored")
    shell(db.bin + "/pg_dump", "-Fc", "-Z1", "-f", rig.path("dump"), db.url)
    total = rig.send(rounds=2)
    need(until(lambda: db.count("billing") == total, 15), "the later readings were not stored")
    rows = lambda: db.count("reweave_readings WHERE time > '2021-01-01'")
    billed = []
    for again in False, True:
        db.stop()
        shutil.rmtree(db.data)
        db = renewed(rig, db)
        if CONTROL and again:
            db.query("CREATE SCHEMA other")
        shell(db.bin + "/pg_restore", "--exit-on-error", "-d", db.url, rig.path("dump"))
        need(until(lambda: rows() == total, 45), "the forwarder did not go on")
        billed.append(db.count("billing"))
    return min(billed) < total, "the table has %d readings. The owner's trigger had seen %d after the first restore, and %d after the second" % (total, *billed)


def renewed(rig, db):
    rig.port = lambda: db.port
    return Postgres(rig)


main(test, 400)
