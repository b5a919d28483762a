# Telling clients which nodes are barred

**Problem.** A removed node keeps a valid certificate for up to two years. A mock with that certificate, at the old
address, was given meters' keys by `meters add`, and stations took its acknowledgements.

| option | why not, or why |
|---|---|
| Short-lived node certificates | The authority is offline on purpose, so nobody could renew them |
| A list signed by the authority | `cluster remove` needs only an admin credential. Needing the authority for each removal would bring it online |
| Believe any node's list | A stolen node then bars the sound ones, and a client that remembers is lost for good |
| Keep each node's word, and weigh accusers (chosen) | An accuser counts only if no more nodes bar it than bar the accused. One against one, neither is used, and the third node decides |

A list that is only remembered does not help a new holder, and each command is one. So a client asks a second node
before it relies on the first. For a station that is one more handshake at start, and one every 5 minutes, which is
what frees it from a stolen node that holds its connection. Failover has no extra handshake: nodes push changes in a receipt.

The check for gRPC is a per-call credential hook, not `VerifyConnection`. A barred node's word must still be heard, or
a tie could never be broken, and the hook runs after the connection is chosen, so a reconnection cannot slip past it.

A revocation by serial number does not say whose it is, and 1,800 renewed stations would have put 50 kB in every first
receipt. New serial numbers of other roles therefore end in a fixed mark, and are left out.

**What is left.** A new holder that can reach only the stolen node believes it after 1 s.

## The 15 s wait after two power cuts

A node that lost power after acknowledging a client's TLS hello left that client with nothing to retransmit, so no reset
came until TCP's first keep-alive probe, at 15 s. With all three nodes cut in mid-handshake, a station had nowhere to go.
A test reproduces it with `TCP_REPAIR`, which closes a socket silently. Probing each second during the handshake brings
it to 1.06 s. Overlapping handshakes would also work, but would add to the crowd at a node that is merely pacing them.
A second cause was in the same loop: after 20 failures of any kind, one EOF earned a wait of up to 10 s.
