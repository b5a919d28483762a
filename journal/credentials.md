# Credentials

Gateways often boot with no clock, nodes' clocks may be stepped, and nodes are known by address
and not by name. Each holder should need one file.

## Validity starts in 1970

A certificate that starts when it is issued is refused by any peer whose clock is behind. Backdating
by an hour or a day only moves the problem, and a gateway with no clock starts in 1970. So
`NotBefore` is 1970. A stolen credential was not usable before it existed, so nothing is lost.

Revoking "everything issued to this station so far" needs the real time of issue. It leads the
serial number, which is signed and needs no custom extension. That time is in seconds, so `revoke`
waits out the present second: otherwise `revoke` and then `issue`, in a script, would make a
credential that is born revoked.

The alternative was to revoke by serial number alone. That needs a record of everything issued,
and after a theft the operator knows the gateway's EUI and not its serial number. Both are supported.

## A fixed server name

The first plan was to switch off host name checks and test the role in a callback. Instead each
node's certificate carries `node.reweave.invalid` and `ID.node.reweave.invalid`, and only nodes'
certificates allow server authentication. Stock verification then does everything. `grpcurl`
works with the credential file unchanged, and no code says `InsecureSkipVerify`.

## The authority is on no node

Nodes could renew credentials by themselves if they held the authority's key, but then any node's
disk would be enough to mint an admin. Renewal is therefore an operator's command, and credentials
last two years rather than days.

Renewing a directory of files would bring revoked ones back, because the new certificate is issued
after the revocation. So `renew` asks the cluster first.

A holder reads its file again at each handshake. Watching the file would need a goroutine for each
of thousands of credentials, and one read is small beside a handshake.

## Expiry ends open connections

At first only revocation did, so an expired credential kept a connection for as long as it stayed
open. Checking the date on each call would have given a fatal error to a consumer whose file had
been renewed, but whose connection was old, and would trust a stepped clock. A monotonic timer
closes the connection instead, and the holder reconnects with whatever its file then holds.

## Who is behind in a rotation

`rotate` checked only the admin's own file, so a forgotten station was cut off by the next step, and forgotten nodes locked the admin out.

A node sees only a holder's own certificate, and not the roots that it trusts. Before and after the first step the signer is the same, so the signer does not tell.
The time of issue would, but it has whole seconds and comes from the operator's clock. So each certificate now bears the number of the step at which it was issued.
A holder takes up new roots only when it restarts, and keeps its old certificate until then, so the number is also what it trusts.

Entries are by identity and step, since two forwarders may share a name and be renewed apart. One that has left counts as renewed once its name is seen later with the new step.

A rotation under way does not make `status` degraded: with 1,800 stations it takes weeks, and an alert that stands for weeks hides the next one. A holder that has missed two steps does.
