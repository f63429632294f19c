# Concurrent `cluster add-node` commands wrote the same node

A model that tested the operator's commands ran several at once. All exited with 0 and wrote one `node-I.json`. Concurrent `cluster revoke` commands once left a key that did not match its certificate. Release 0.2.0 has it too.

Each command read the directory and then wrote it without a lock. `add-node`, `add-client`, `renew` and `revoke` now hold `authority/lock`, and wait for each other.
`cluster init` takes no lock, because it creates that directory. There is no other cost, and the first attempt worked.

`TestConcurrentCommandsAddDistinctNodes` fails without the fix.
