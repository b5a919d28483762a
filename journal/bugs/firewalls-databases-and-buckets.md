# What real firewalls, databases, buckets and meters do

A tester (a model) found seven kinds of failure in release 0.7, each with one script. Each fix aims at the kind, and not at the script's form.

## A receiver that turns down large batches

Only 413 taught the forwarder a limit. Behind a firewall that answers 403 above 8 KB, it carried 220 of 3,000 readings in 40 s. With 500 above 100 KB, 2,860 of 6,000 went into doubt, since twelve shards doubled their batches together, again after every rest.

| option | why it won or lost |
|---|---|
| Treat every 4xx as 413 | It does nothing for 500, and a wrong password would shrink batches for good. |
| Probe with an empty batch that is padded with blanks | It puts nothing in doubt, but cannot find a limit on the count, and spends the tokens of a limit on the rate. It was not built. |
| Try a larger size again after a fixed time | One chance 500 at two readings would hold a large fleet to single readings for that time. |
| **A batch that is larger than any taken goes alone. It was too large if its half is taken at once, or if it ends in doubt. A larger size is tried again after a hundred times as many readings, and twice as many after each refusal** | It needs no clock, and bounds the share in doubt. Asking for the half at once also tells a limit on size from one on rate, which refuses both. |

The script now gets all 3,000 readings, with two refused requests. A second tester (a model) found that a `Retry-After` of 5 s or more hid the limit, since the half was tried only after a wait on the same connection. It is now tried after any wait in which nothing was taken.

## PostgreSQL

- **Settings.** pgx shows neither the merged settings nor a hook for unknown ones, so `settings.go` reads the string, the service and the environment again, for just those that it handles. Dropping them would have been shorter, but `requirepeer`, `requiressl`, `ssl_min_protocol_version` and `gssencmode=require` add safety. The test asks `psql` about each case, and demands the same outcome. That tester tried 80 more forms, and the forwarder refused 11 that `psql` takes, each with a clear message. Among them are a `TRUSTED CERTIFICATE` root, keys in PBES1 or with SHA-512, a negative `connect_timeout`, and abstract sockets.
- **Closed views.** Failing softly in each query would abort its transaction, so each connection asks once which rights it lacks. The guard against `pg_restore` cannot simply go, since the owner's triggers would miss rows. Without its view, readings wait only when the tables themselves show a dump: new oids, a missing key, or rows that are older than their key.
- **JIT.** Every transaction of the programs turns it off, and so do the manual's statements that have no bound on time. The script's job fell from 38 s to 0.8 s.

## Buckets

Servers say that nothing is there with 404 and any code, 204, an empty body, or 403 for keys that may list only a prefix. A table of codes would always lack one, so the list of the prefix settles it. A missing bucket and a true refusal still fail.

## A clear header

The share of repeating bytes cannot tell four constant bytes in 101 from chance within three pairs. One place that repeats in all three pairs can: a wrong key gives that at most 1.4 times in 100,000, for 242 bytes.

## Lists that are not text

Signatures would never be complete, and `http.DetectContentType` takes a title that begins with "BM" for a picture. So the share of control characters decides, in the first 64 bytes and the first 4,096. The short window catches containers of plain text, such as a stored gzip.
