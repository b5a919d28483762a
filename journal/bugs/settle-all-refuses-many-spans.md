# `consumers settle --all` failed beyond 4,096 spans

**Found** by a model that tested the core on db888d70.

**How it showed.** It said "a call settles at most 4096 spans", and settled none.

**Cause.** `Client.Settle` sent all its spans in one call.

**Fix.** It divides them by `api.MaxSpansPerCall`, which the node checks too.

**Test.** `TestSettleTakesMoreSpansThanOneCallCarries`.
