# `credential list` called credentials valid that a rotation had shut out

**Found** by a model, as a tester of the operator's commands.

**How it showed.** After the third step, the files from before the second were listed as `valid` for two more years, though they failed their handshakes.

**Cause.** The state ignored the step at which a credential was issued.

**Fix.** A credential is `retired` once no node trusts its signer. That is later than when it stops working for an honest holder, who distrusts the nodes from the second step on. An auditor asks about a thief, who would not.

**Test.** `ops/health`: `TestACredentialIsRetiredOnceNoNodeTrustsItsSigner`.
