# A list of gateways loses its column `address` if another column's name begins with IP

**Found** by a model, as a tester.

**How it shows.** A list has the manual's columns `gateway_eui` and `address`, and a column `IP 2` for each gateway's backup link. `credential issue` and the shared agent take it with no complaint. The agent then drops every datagram from the first address, and logs that the list does not give the gateway that address. A gateway sends nothing twice. By the code, `ipv6` beside `address` does the same, and `ip` hides `cidr`. It takes a second address in every row, since the agent refuses a row with none.

**The promise.** docs/shared-agent.md, "The list": the addresses' column is named `ip` or `address`, and the list may have other columns.

**The cause.** `rowsUnder` in `internal/ops/meterlist/gateways.go` takes every other column of addresses for the street's, whatever is in it.

**Fix.** A cell in such a column counts if it has an IP address.

**Test.** The case "a second link" in `gateways_test.go`, and the script of this name.
