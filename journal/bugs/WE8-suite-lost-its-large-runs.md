# WE8. The suite of the `discv5` crate lost its large runs

Status: fixed

Its second table relied on the default of 50 nodes, and the mix of sizes gave it 4 to 10. It now sets `nodes`.
