# A replaced HTTP forwarder posted what it held as it woke

**Found** by a tester, which was a model, in [a check of HTTP](../runs/check-of-http-evidence-and-retries.md).

**How it showed.** It posted 34 readings after later ones of their meters. A replay could have sent them too.

**Cause.** It heard of its successor only after it had posted.

**Fix.** Before a request's last bytes go, the forwarder must have heard a node within the last second. After a break it must hear one for a whole second, since the first answers may be old.

**Cost.** A forwarder that wakes posts a second later. One that hears no node stops posting after 2 s, and not after 5 s.

**What is left.** Bytes that were already leaving cannot be recalled.

**Test.** `TestAReplacedHTTPForwarderPostsNothingAsItWakes`.
